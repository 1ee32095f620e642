# A member ran on after its folder had been replaced

- **Found by** a model-made test of the operator's tools.
- **Showed:** each stage member's disk was replaced by the runbook, and `status` exited 0 throughout. After the next restart no disk had the battle or its counted gifts.
- **Cause:** the runbook said to stop the node, but `duelcast machine` starts it again at once. The member locked its folder once and then opened files by path, so it wrote partly into the old folder and partly into the new one.
- **Fix:** after each sync, and before it opens, renames or removes a file, `FolderDisk` checks that the folder and the file are still at their paths. If not, every later change fails, so the member confirms nothing. A look every 250 ms makes an idle member unready too. The runbook stops the machine's service.
- **Test:** log: `Folder.SavesNothingOnceItIsReplacedOrEmptied`; server: `Operator.AnIdleMemberIsNotReadyOnceItsFolderIsSwapped`.
- **Cost:** five more `stat` calls for each group commit. Their time was not measured.

Exiting was the other option, since the service would then start the member on the new folder. But a mount that fails on most machines would turn into a majority of empty members, so the operator decides.
The check first came before the sync. That hid the sync's own error, and left the time of the sync unguarded.
