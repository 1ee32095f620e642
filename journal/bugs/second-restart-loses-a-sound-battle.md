# A second restart made a sound battle `lost`

- **Found by** a model-made test of the core, on real processes.
- **Showed:** a stage was restored with its clocks set back while a tally cell was away, created a battle, and restarted again. When the cell returned, the battle ended `lost` with 50 acknowledged points.
- **Cause:** a lane that has forgotten a serial shows that the battle ended in a history which the log has lost. That holds only if the serial was this battle's there, and the stage took every battle from before its last restart for such a one.
- **Fix:** once its log may have gone back, a shard stores with each new battle the tally cells that had told of their serials. Only their word, and that of the battle's own lanes, can make it `lost`.
- **Tests:** `RewoundBesideASilentLane.ANewBattleIsNotLost`. Earlier simulated runs missed it, as no later battle used the returning cell. Each was later seen to fail with the fix taken out.
- **Cost:** a few bytes for each battle, in format 10.
