# Sockets that did not read held other battles' closes

- **Found by** a model-made test of the API, and by a model-made check of clients' records.
- **Showed:** one spectator's 16 sockets, or four stalled phones at each edge, made another battle 60 s late and `forced`.
- **Cause:** an edge judged its reach by its 16 newest sockets, whoever had opened them.
- **Fix:** only tokens that may vote in the battle count, each once. See [hearing-the-voters.md](../hearing-the-voters.md).
- **Test:** `Voters.OfAnotherBattleDelayNothing`, `Voters.AMinorityThatFallsSilentDelaysNothing`.
- **Cost:** see that page.
