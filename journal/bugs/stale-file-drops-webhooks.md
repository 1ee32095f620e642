# A leader whose fleet file had no webhook marked waiting finals as delivered

**Found by** a model-made test of the operator's tools.

**How it showed.** Five finals waited for a back end that answered 503. A member with a file from before the `[webhook]` led for 2 s. None was ever posted, and nothing was logged.

**Cause.** Without an address a post counted as delivered. That was how a fleet without a webhook emptied the list, since every final was put on it.

**Fix.** A post without an address fails. The members tell each other whether they have a webhook (`Means`), and a final is left off the list only if a majority is heard and none has one.
A member that has led a shard for 2 s without the webhook that another has hands it over, keeps away from it, and is `faulty`. The 2 s keep a new file that reaches the machines one by one from moving every shard to the first.

Handing over only while finals wait would have moved the shard at every final.

**Tests.** `WebhookSender.WithoutAnAddressNothingCountsAsDelivered`, `OldFiles.ALeaderWithoutTheWebhookLeavesItsFinalsToAMemberThatHasIt` and `OldFiles.NoFinalWaitsIfNoMemberHasAWebhook`.

**Cost.** A new message between stage members. Finals that wait when the webhook is taken out for good keep `WebhooksWaiting` firing until their results are dropped.

A model-made review saw that finals were not posted if the only member with the webhook was down. A silent member now counts as it was last heard, and the members pass that on to one that restarts
(`OldFiles.AFinalWaitsWhileTheOnlyMemberWithTheWebhookIsDown`). Waiting for every member would have piled up finals in fleets without a webhook. If the webhook is taken out while a member is dead, finals wait until it is back or replaced.
