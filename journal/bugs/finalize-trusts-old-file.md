# `finalize` with an earlier fleet file shut machines out for good

- **Found by** a model-made test of the operator's tools.
- **Showed:** the file lacked a machine that still ran the old release. The command exited 0, and that machine's nodes refused to run.
- **Cause:** it asked only the file's nodes, and not whether the file was theirs.
- **Fix:** it refuses while any node runs on another file. Digests of files are comparable only within a release, so it also refuses if no node has the command's own.
- **Test:** server: `UpgradeStatus.FinalizingNeedsTheFileThatTheNodesRunOn`; `tests/bugs/operator/finalize-trusts-old-file.py`.
- **Cost:** the command must be run with the new release. That of 0.9.0 still has the bug.

The finder's script demanded format 9 by its number. The copy demands the format from before the command.
