# A carried folder whose original was not renamed gave a second result

- **Found by** a model that read the documents.
- **Showed:** a cell of one was moved with `--carry-folders`, and the old machine booted with its old file and folder. The webhook got `exact` results of 10:500 and of 10:0.
- **Cause:** a copy of most of a cell's folders is a second, complete cell. The old machine had the same file and folder whether or not anybody had copied them.
- **Fix:** the command tells the running members. Each notes in its folder which places the cell has left, stops, and refuses any fleet file that has one of them. Members that stay do so too, so old machines that boot empty have nobody to copy from. The command refuses unless all members run and have caught up. Refusing every folder from another machine was considered, but a minority's folder may be copied safely, and the mark would have been one more step to miss.
- **Test:** `tests/bugs/operator/carried-machine-returns.py` and `carried-machines-boot-empty.py`, which no longer rename anything. Both failed before.
- **Cost:** the cell stops at the edit. A member that is dead or runs 0.9.0 cannot be told, so that takes [`--unchecked`](unchecked-carry.md).

## What a model-made test of the fix found

- **The folders did not arrive.** We had reasoned that a member which was caught up before the stop has every commit. With its links failing at that moment it did not: the empty newcomers copied from it, and an `exact` final lacked 17 gifts. A member now keeps its note until it has a vote, and meanwhile leads no cell in which most are empty (`carried-folders-do-not-arrive.py`).
- **A full disk** made a member exit as it took the note, and a member of 0.9.0 was found out only after the others had stopped. The first is now an error with its cause, and the second is refused beforehand. `carry-meets-a-full-disk.py` shows the first.
