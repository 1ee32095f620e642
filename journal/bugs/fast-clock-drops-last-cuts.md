# One member's clock took an ended battle's last segments away

- **Found by** the simulator, at seed 9100666 of 283b043.
- **Showed:** two runs ended with `out_of_window` one segment before their battle's last, which broke `gapless`.
- **Cause:** a stage member restarted with its wall clock an hour ahead. It dated the ended battle's reel by that clock, dropped it, and told the mixers that the battle had ended. That dating came with the fix of [the late take-down](late-take-down.md).
- **Fix:** a reel from before a restart goes early only by the time that most members' clocks have reached.
- **What it left:** [a leader whose clock is behind](slow-leader-drops-last-cuts.md) had the same effect.
- **Test:** `Cuts.OfAnEndedBattleOutliveARestartOnAClockThatIsAhead`, which fails without the fix.
- **Cost:** until a restarted member hears most of its cell, it serves the bridges of battles that ended long ago, for 2 minutes at most.
