# A stage leader with no way to one tally cell kept its shard

**Found by** a model-made test of the way of a vote.

**How it showed.** A member that had missed the file with a new tally cell got its shard back, and 74 of 79 timely votes were lost. A leader whose links to one tally cell of two were cut did the like.

**Cause.** A member handed over only when it had lost the whole tally role.

**Fix.** Each member tells the others which of its shards' tally cells it misses, as unlisted or out of reach. The others probe those cells, and say which of them answer. A member gives up a shard, and is unfit for it,
while another has a cell that it misses and misses none that it has. So a cell that is dead or removed moves nothing, and some member is always left. `status` also fails while a voting battle's cell is not in the file.

**A failed attempt.** At first one answer was proof. After a cell's own outage a follower then found it a moment before the leader, and took the shard (`Starved.NothingIsPassedRoundWhenAWholeRoleGoesAndComesBack`).
Answers now count once they have come for 0.35 s, and 2.5 s after the member last missed the cell itself.

**Tests.** `TwoCells.ALeaderWhoseFileLacksTheBattlesCellHandsOverForGood`, `ALeaderThatIsCutFromTheBattlesCellHandsOverForGood` and `ACellsOwnOutageMovesNoShard`.

**Cost.** The handover takes a little over a second. Every member looks through its battles once a second, and watches their tally cells. We did not measure that.
