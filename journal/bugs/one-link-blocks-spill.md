# One broken link blocked `remove`, a spill and a battle's gifts

**Found by** a model-made test of the way of a vote.

**How it showed.** With the link between a shard's leader and one tally member broken, `remove` got only 503. After a removal the battle could not spill, and all 38 timely taps were lost. Its gifts could not be listed.

**Cause.** Orders went only straight to a lane's leader, and only that leader said that a host was barred or served gifts.

**Fix.** A stage sends orders to any current member, which passes them on. Any member confirms a committed bar, and serves a sealed battle's gifts. Only the leader says that gifts are gone, or answers for another epoch.

Reading showed a race beside it. A spill order from just before a removal could arrive after the bar, and send a gift that had been `unknown_host` on to a lane that still lacked the bar.
An order now names the hosts that all lanes are known to bar, and a lane that bars more waits for a newer one.

**Tests.** `TwoCells.NoBrokenLinkToALanesLeaderHoldsUpARemovalOrASpill`, `Gifts.AFollowerServesThemOnceItHasPassedTheSealOnButCallsNoneGone` and `LaneState.AVoteForARemovedHostIsNotForwardedByAnOrderFromBeforeTheRemoval`.

**Cost.** A field in the lanes' format 5.
