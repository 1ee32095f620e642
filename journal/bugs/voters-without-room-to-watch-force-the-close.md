# Voters whose Joins found no room forced a calm close behind a proxy

- **Found by** a model-made test of the votes. The rule for proxies in [visits](../visits.md) had caused it.
- **Showed:** at edges that had reached `edge_viewers`, five viewers' votes counted and their Joins were refused. The close was `forced`, 69 s after zero.
- **Cause:** such a client drops its socket without Leave, which passed for a broken one. [The earlier fix](full-doors-without-a-loss.md) knew only edges at their limit of connections.
- **Fix:** the socket also counts as closed if it never had a picture, and its last Join was refused as `overloaded` for whatever reason. Its voter is unheard and not awaited, as without a proxy.
- **Test:** `Door.VotersWhoFindNoRoomToWatchBehindAProxyHoldNoClose`. Its first version passed without the fix, since its voters came and went one by one.
- **Cost:** the close does not wait for such a voter if the proxy does fail in that moment.
