# On the thinnest rungs, answers to votes came ever later

- **Found by** the simulator's random seeds.
- **Showed:** at 10 kbit/s with 1 s segments, over seven votes a second got ever later answers, and a voter did not catch up after a stall. At 3 kbit/s two votes a second were too many.
- **Cause:** answers get what segments leave of the bitrate cap. A window of 10 s can hold 11 segments of 1 s, which at 95% leaves 2.5% of the bitrate.
- **Fix:** in codec version 6, segments of over 500 ms on a rung below 30 kbit/s take 90%. That leaves 7.5%, about as 500 ms does. A new battle's rungs must be at least 10 kbit/s. A repeat of an earlier creation is still answered.
- **Tests:** `HardPaths.TenVotesASecondAreAnsweredInTimeOnAThinRungWithLongSegments`, `SeedFinds.AViewerWhoVotesAndSwitchesOnAThinRungGetsNoBridgeLongAfterItsHiccup`, random seed 78 and `Mixing.ARungWithNoRoomForAnswersIsRefused`.
- **Cost:** none for H.264, whose rungs are at least 100 kbit/s.
- **Regression:** a model-made test of this fix found that the smaller segments made a few frame rates too high for their rung. Those are taken again (`ThinRungs.ThatVersion5TookAreStillTaken`).
- **Weighed, not run:** refusing all rungs below 27 kbit/s at 1 s. The load runs' thin profile could then not be played with such segments.

By computation, 10 kbit/s still carries under 20 answers a second, where `viewer_votes_per_s` lets a viewer send 30.
At 25 votes a second for half a minute, the last answer takes 6 s. `HardPaths.TwentyFiveVotesASecond*` is expected to fail by that.
