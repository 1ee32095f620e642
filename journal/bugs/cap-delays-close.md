# A cap in the grace delayed a calm close

- **Found by** a model-made check of clients' records.
- **Showed:** a close came 1,148 ms late, 4.5 s after a cap.
- **Cause:** votes that waited for room counted as a loss, which moved the deadline.
- **Fix:** a battle whose every lane is capped closes on time, since no further vote can count.
- **Test:** `VoteRoom.ACapInTheGraceDelaysNoClose`. Its first load was too small to reach the cap on most seeds.
- **Cost:** none.
