# The vote IDs of a removed stage cell were never freed

**Found by** reading the design.

**How it showed.** A stage cell that was removed within 2 minutes of its last final, or with battles running, left its IDs in the lanes for good.

**Cause.** Only a battle's stage lets its IDs go, and a tally member could not tell a removed cell from one that its file had yet to list.

**Fix.** The file's `[removed]` table tells them apart. A lane's leader abandons a cell's battles once its file has the cell as removed, and no heard member of a majority has listed it for `keep_vote_ids_s`.
If the cell comes back after that, its open battles end `lost`.

**Test.** `Leftovers.IdsOfAStageCellGoOnlyOnceEveryFileHasItAsRemoved`, which fails without the fix.

**Cost.** A message between tally members. A cell that is deleted from the file by hand, with no `[removed]`, still keeps its IDs.
