# A carried folder whose original was not renamed gave a second result

- **Found by** a model that read the documents.
- **Showed:** a cell of one was moved with `--carry-folders`, and the old machine booted with its old file and folder. The webhook got `exact` results of 10:500 and of 10:0.
- **Cause:** a copy of most of a cell's folders is a second, complete cell. The old machine had the same file and folder whether or not anybody had copied them.
- **Fix:** the command tells the running members. Each notes in its folder which places the cell has left, stops, and refuses any fleet file that has one of them. Members that stay do so too, so old machines that boot empty have nobody to copy from. The command refuses unless all members run and have caught up. Refusing every folder from another machine was considered, but a minority's folder may be copied safely, and the mark would have been one more step to miss.
- **Test:** `tests/bugs/operator/carried-machine-returns.py` and `carried-machines-boot-empty.py`, which no longer rename anything. Both failed before.
- **Cost:** the cell stops at the edit. A member that is dead or runs 0.9.0 cannot be told, so that takes `--unchecked` and the renames.
