# A viewer that resumed behind the last segment heard of no next battle

**Found by** model-made tests of the clients and of a record of calls.

**How it showed.** Its connection broke between the last segment and RunEnded, and the resume was refused as `ended`.

**Cause.** JoinRefused cannot name a battle.

**Fix.** Such a Join gets Joined and RunEnded, which cures released clients too. A resume at an index that is no longer kept is now `out_of_window` after the end as well.

**Test.** `Door.AViewerThatResumesBehindTheLastSegmentLearnsOfTheNextBattle`.

**Cost.** Joined is no longer always followed by a segment.
