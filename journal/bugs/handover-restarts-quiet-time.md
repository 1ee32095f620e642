# A handover restarted the close's quiet time

- **Found by** random seeds 9000087, 9001106, 9001170 and 9002667.
- **Showed:** a close was 2 to 3.7 s later than it needed to be.
- **Cause:** a new leader inherited the last loss, but not how long the witnesses had been well.
- **Fix:** a mark says for how long its edge has been well, and a leader believes that in its first 0.8 s.
- **Test:** `Witnesses.CountAcrossAHandOver`.
- **Cost:** four bytes in each mark.
