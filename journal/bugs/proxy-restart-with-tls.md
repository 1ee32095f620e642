# With TLS, a proxy's restart never healed (partly open)

- **Found by** a model-made test of the operator's tools.
- **Showed:** 30 s after HAProxy restarted, none of 1,500 voting viewers had a picture. Behind nginx, 595 were back after about 10 s.
- **Causes:**
  - A viewer with an open vote sends a dial and a probe every 0.6 s. Each costs the proxy a handshake with an edge.
  - HAProxy took in new connections faster than it went on with their handshakes, so nearly all ran out of time. It tried each four times. By a profile, much of a try's cost is OpenSSL 3.0 decoding, even for a resumed session.
  - nginx resumed no session at all on the edges' own paths. With a variable in `proxy_pass`, it does so only for a named upstream.
  - The test added a cause of its own: one process cannot play 1,500 dialling viewers, and its timers came seconds late.
- **Fix:** HAProxy takes only as many connections as it can serve, behind a short backlog, and makes one try on an edge's own path. nginx has an upstream for each edge.
- **Tests:** `tests/bugs/api/proxy-restart-under-a-crowd.mjs` plays 100 viewers against a tenth of a core, so the viewers' process keeps up. With the old recipe, at most 1 was back after 12 s, in six runs. Now all are back in 4 to 7.5 s.
  `proxy-restart-with-tls.py` counts the key exchanges, of which nginx made 20 in 20 connections.
- **Cost:** HAProxy's rate must be set to its cores. It holds for all clients together, also in calm times, and a connection that meets a full backlog waits a second.
  A hung or dark edge is given up as before, by HAProxy after 1.2 s and by nginx after 0.3 s. HAProxy now reports a closed port at once, where it took 0.9 s.

## Still open

A proxy that is too small for its crowd still loses votes or stays full (`proxy-restart-under-a-large-crowd.mjs`, expected to fail). Voters cannot back off, since the close counts on their pace.
Once most are back, the close does not wait for the rest.

The case that found the bug plays all viewers in one process. On three cores it now held once with nginx, and in one run of two with HAProxy, where the other had 1,498 of 1,500 votes.
With 4,000 viewers, 1 came back behind HAProxy and 159 behind nginx. That process's timers were then over 15 s late, so those runs say little of the proxies.

## Failed attempts

**TLS 1.2 to the edges was first recorded here as the fix, after one or two runs. That was wrong:** on an idle machine, 0 to 400 of the 1,500 came back. Its test counted key exchanges, and played no viewer.

Each of these was run once, with 100 viewers unless it says otherwise. The figure is how many were back after 10 s or more.

| Attempt | The proxy's cores | TLS to clients | Back |
|---|---|---|---|
| HAProxy with one try of 1.2 s, and 150 viewers | 0.1 | No | 0 |
| One try of 4 s | 0.07 | No | 17 |
| That and `tune.maxaccept 1`, or `tune.runqueue-depth 20000` | 0.07 | No | 21, 26 |
| One try of 4 s | 0.2, 0.4 | Yes | 10, 73 |
| `rate-limit sessions` at 400 a core | 0.1 | Yes | 0 |
| `maxconnrate` at 400, 300 and 200 a core | 0.1 | Yes | 3, 8, 13 |
| **200 a core,** with one try of 4 s | 0.2, 0.4 | Yes | 100, 100 |
| **nginx with upstreams** | 0.1, 0.2 | Yes | 39, 100 |
| The client probes an edge once for each older attempt: HAProxy, nginx | 0.1 | Yes | 3, 47 |
| It also dials only once the probe is answered | 0.1 | Yes | 24, 59 |

The last cut the viewers' requests to a third or less, and still did not heal. It would also notice later that a dark network is back, so the client is unchanged.

[The back-off of viewers who wait](../waiting-line.md) does not help here, since all of these have an open vote. With it, 28 of 100 were back after 12 s in one run of the large crowd.
