# A player that lagged by over 5 s lost a vote, and nobody was unheard

- **Found by** a model-made test of the clients.
- **Showed:** an app showed its segments 6 s late. A tap at 0.5 s was `closed`, in an `exact` result with 0 unheard.
- **Cause:** the client answered the last probe at once, which cleared the voter whatever its screen showed, and it went on taking votes.
- **Fix:** the last probes are marked. The clients ask the app whether its screen still shows time, and if so their Echo holds votes, which leaves the voter unheard until a later one. After an Echo that holds none, the viewer is not `enrolled`, and a new vote is refused as `not_enrolled`.
- **Test:** sim: `LaggingScreen.*`, and the conformance trace of a last Probe.
- **Cost:** an app that lags by 4 to 5 s and does not say so has a tap refused that could have counted. Clients before 0.12.0 ignore the mark, and keep the bug.
