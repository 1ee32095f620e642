# Pages of 0.9.0 that closed their tabs behind a proxy forced the close

- **Found by** a model-made test of [the fix for a proxy's clean stop](proxy-goodbye-clears-voters.md), which caused it.
- **Showed:** six of ten pages closed just after zero. The result had all votes, but was a minute late and `forced`.
- **Cause:** such a page says no Leave, and its close code 1001 is also that of a proxy that stops. So it counted as cut off.
- **Fix:** a proxy that stops ends all its sockets. So the code counts as a goodbye once a socket that was open then answers a ping from half a second later. The voter stays unheard.
- **Test:** `BehindAProxy.ClosedTabsWithoutVisitsAreNotAwaitedIfOthersStay`.
- **Cost:** clients of 0.9.0 are not awaited if only one of an edge's proxies stops, or one ends its sockets slowly.
- **Open:** if no voter stays at their edge, nothing tells the two apart, and the close waits. Not waiting would lose votes again.
