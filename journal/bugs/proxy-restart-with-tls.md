# With TLS to the edges, a restart of HAProxy never healed

- **Found by** a model-made test of the operator's tools.
- **Showed:** 30 s after the restart, none of 1,500 viewers had a picture.
- **Cause:** each dial costs the proxy a handshake with an edge, and TLS 1.3 exchanges keys even when it resumes. HAProxy's two threads fell behind, the handshakes ran out of time, and were all tried again.
- **Fix:** both recipes speak TLS 1.2 to the edges. All 1,500 viewers were then back within 5 s, and every vote counted.
- **Test:** `tests/bugs/api/proxy-restart-with-tls.py` counts the key exchanges.
- **Cost:** a resumed session is as secret as the edges' ticket key. A proxy with too few cores for its crowd can still fall behind.

Each of these was run once or twice, with everything on three cores:

| Change to the recipe | Viewers back after 30 s |
|---|---|
| None | 0 |
| `timeout connect 5s`, `retries 0` and `option abortonclose` for each edge's own path | 30 |
| Those and `rate-limit sessions 500` | 572 |
| The first three and TLS 1.2 | 1,500 |
| TLS 1.2 alone | 1,500 |

The one process that played all viewers was also short of CPU in the failing runs, so how much of the collapse was its own is not known.
