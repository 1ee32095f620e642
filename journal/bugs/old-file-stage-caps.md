# One old fleet file capped a battle beside an empty cell

**Found by** a model-made test of the way of a vote.

**How it showed.** The shard's leader had missed the file with a new tally cell. 8,658 of 30,000 votes got `full`.

**Cause.** The leader looked for further cells only in its own file.

**Fix.** The members tell each other which tally cells take work, and a cap needs a majority's word that none is left. A leader that cannot use a cell that is left asks for it,
and [hands over](old-file-stage-stops-battle.md) to a member that reaches it. A cell that only its own file has as draining it uses itself, last.

**Tests.** `TwoCells.ALeaderWhoseFileLacksTheFurtherCellCapsNoBattle`, `ALeaderWhoseFileStillDrainsTheFurtherCellCapsNoBattle` and `ALeaderThatIsCutFromTheFurtherCellHoldsUpNoSpill`.

**Cost.** If an old file lists a cell as serving that has since been removed, a battle with no room waits with its clock stopped, where it could have been capped.
