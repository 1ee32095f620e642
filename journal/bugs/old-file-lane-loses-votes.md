# An edge or a lane whose fleet file lacked a tally cell waited for that cell's leader

**Found by** a model-made test of the way of a vote.

**How it showed.** A tally member with an old file swallowed its lane's share of a spilled battle's votes: 31 of 51 were in the final. One vote at an edge with an old file held the close for 63 s.

**Cause.** A node that hears all members of a cell waits for its leader, as nobody could know more. That was also true of a cell with no listed members.

**Fix.** An unlisted cell is not heard whole, so its votes go by a relay or a stage member.

**Tests.** `TwoCells.AnEdgeWhoseFileLacksTheBattlesCellTakesAnotherWay` and `LanesWhoseFilesLackTheFurtherCellTakeAnotherWay`.
`Disks.ARetryExpiresOnceItsTallyCellIsRemoved...` expected `retry` from such an edge, and now demands the vote's verdict.

**Cost.** None.
