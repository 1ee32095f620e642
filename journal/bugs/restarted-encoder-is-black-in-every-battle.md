# A restarted encoder was black at the start of every battle

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** after a pause of 25 s behind a relay, each battle began with 25 s of black.
- **Cause:** FFmpeg gave out the old stream's last frames only when the new one began. Their lag was kept across the break in the clock.
- **Fix:** a break keeps the least lag of the packets that FFmpeg can have held, and of the one before them.
- **Test:** `ArrivalsTest.PacketsThatComeOutOnlyAtAnEncodersRestartMakeNoLaterOneOld`.
- **Cost:** none.

Dating each packet by its earliest possible arrival lost on paper: after a pause in the frames, one would look early and all later ones late.
