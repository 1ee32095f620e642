# `status` offered a way back that was closed

**Found by** a model-made review.

**How it showed.** `finalize` had failed on full disks, after edges had taken the new format.

**Cause.** Only members' disks counted.

**Fix.** If any node has the new format, `status` says that the fleet cannot go back, and to run the command again.

**Test.** `UpgradeStatus.ThereIsNoWayBackOnceAnEdgeHasTheNewFormat`.
