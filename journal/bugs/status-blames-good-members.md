# `status` blamed the healthy members for another epoch

- **Found by** a model-made test of the operator's tools.
- **Showed:** one member of three came up on a folder from an earlier founding. `status` said that the other two had "the data of another epoch", and the runbook had their folders moved away.
- **Cause:** each node calls every epoch but its own the other one, and `status` printed that view as a fact. It also merged a leaderless member's list of absentees into the verdict on a cell that had leaders.
- **Fix:** `CellView` judges by all reports. It names a member only if the cell's leaders have another epoch, and otherwise lists the epochs with no advice. Going by the majority was rejected, since two restored members would then condemn the only good one. "Without" lists those that do not follow a log's leader. Taking it from the leader's own report does not work, as a leader reports no absentees. Each runbook step that gives up data now says so first.
- **Test:** `Operator.StatusNamesOnlyTheMemberWhoseEpochIsNotTheLeaders`.
- **Cost:** the wording of `status` changed.
