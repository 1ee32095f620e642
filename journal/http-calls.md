# Outgoing HTTP calls

The webhook and the operator's commands had their own name look-ups and requests, on Asio and Beast. Several bugs had been found in them:
interim answers, TLS that ends without notice, and a look-up that held up the exit. They now use libcurl.

Three promises of the manual are not libcurl's defaults.

| Promise | How |
|---|---|
| A look-up does not count towards the limit | The limit starts when libcurl first asks for a socket |
| Posts stay with one address until it gives no answer | Sockets for other addresses are refused. If none connects, the call runs again with a wider choice |
| A silent name server does not delay the exit | `CURLOPT_QUICK_EXIT` |

A thread for each call would have been shorter, but it cannot be stopped before OpenSSL cleans up at exit. So one thread makes all of a node's calls.

**Gain.** libcurl parses the answers, and handshakes have left the stage's event loop. The gain in latency was not measured.

**Cost.** The review expected fewer lines, but there are 391 in place of 232, and the load tool still needs our `HttpConnection`. The program loads
nine more libraries. In three alternating rounds its start took 40, 42 and 52 ms of CPU, against 38, 38 and 42.
