# `?mixer=` fetches of a far index blocked a mixer

**Found by** a model-made test of the API.

**How it showed.** After 256 of them had timed out, the mixer refused such fetches for every battle.

**Cause.** Each kept its slot until its cut came.

**Fix.** At each new cut, a mixer refuses those who wait for one that is over 3 s ahead.

**Test.** `Door.ChecksOfSegmentsFarAheadLeaveNothingAtTheMixer`.

**Cost.** None.
