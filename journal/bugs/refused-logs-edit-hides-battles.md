# An edge whose file gave a cell too few logs denied its battles

**Found by** a model-made test of fleet edits.

**How it showed.** Restarted on a file that all running nodes had refused, it answered `unknown_battle` and left battles out of the list.

**Cause.** It trusted the file's count of logs.

**Fix.** A log that the file lacks is `unavailable`, and so is the list if a leader has more logs.

**Test.** `Commands.AnEdgeWhoseFileGivesACellTooFewLogsDeniesNoBattle`.

**Cost.** A made-up ID with such a log is 503, and no longer 404.
