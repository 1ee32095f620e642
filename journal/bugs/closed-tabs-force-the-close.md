# Pages of 0.9.0 that closed their tabs behind a proxy forced the close

- **Found by** a model-made test of [the fix for a proxy's clean stop](proxy-goodbye-clears-voters.md), which caused it.
- **Showed:** six of ten pages closed just after zero. The result had all votes, but was a minute late and `forced`.
- **Cause:** such a page says no Leave, and its close code 1001 is also that of a proxy that stops. So it counted as cut off.
- **Fix:** a proxy that stops ends all its sockets. So the code counts as a goodbye once a socket that was open then answers a ping from half a second later. The voter stays unheard.
- **Test:** `BehindAProxy.ClosedTabsWithoutVisitsAreNotAwaitedIfOthersStay`.
- **Cost:** clients of 0.9.0 are not awaited if only one of an edge's proxies stops, or one ends its sockets slowly.
- **Second fix:** where nobody stayed, all were gone before the next ping. A small crowd is now pinged half a second after such a close, so the later pages vouch for the earlier (`BehindAProxy.ClosedTabsWithoutVisitsAreNotAwaitedIfNobodyStays`).
- **What stays:** if the last four or more close within half a second, the edge gets the same frames as from a proxy that stops, and the close waits.
- **Lost and restored:** the rule went with the code for programs before 0.10.0, though clients without a visit remain. It is back as `ClosedTabs`.
