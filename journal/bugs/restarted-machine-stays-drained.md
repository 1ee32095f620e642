# A keeper's clean restart beside a dead one ended the writer

**Found by** a model-made test of the operator's tools.

**How it showed.** The machine stayed `leaving`, and closes came a minute late. A pod, which has a new address after a restart, never ran again, and its cells stood still.

**Cause.** A restarted keeper counted only once a majority of the others had noted it.

**Fix.** It hands its life over at a clean stop: see [what a machine asks for](../what-machines-ask-for.md). The chart also restarts no lasting pod by itself any more.

**What stays open.** A pod that restarts beside a dead member is listed again, but its cells still wait if they have no member to spare. A log gives a vote back only at the same address. `status` calls such a restart `UNSAFE`.

**Test.** `ThreeKeepers.WithOneDeadTheOthersRestartCleanlyAndStillWrite`, `ThreeKeepers.ALifeIsHandedOverOnceAndOnlyToTheDiskThatWasStopped`, `Writer.ThereIsOneHistoryThoughKeepersAlsoHandOverTheirLives` and `Recipes.RestartNoLastingPodByThemselves`.
