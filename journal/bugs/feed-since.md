# The stage could not tell a host's reconnection from a new start

**Found by** a model-made test of the web pages.

**How it showed.** A phone that the host had left regained its network, went on air by itself, and displaced the one in use.

**Cause.** Each StartFeed took a new ticket, and the highest was shown.

**Fix.** Feeds are ranked by the ticket with which their device went live, and then by their own. Clients send that ticket back. Naming just the last feed's ticket was dropped: a device's own late connection would have locked it out.

**Test.** `Feeds.ADeviceThatReconnectsDoesNotDisplaceOneThatWentLiveLater`.

**Cost.** An optional last field in StartFeed and FeedStarted, and one in the stage's format 5. Released clients send none, and behave as before. Across shards the order rests on wall clocks.
