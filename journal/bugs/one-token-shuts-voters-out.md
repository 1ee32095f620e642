# One token's sockets shut voters out of a full edge

- **Found by** a model-made review of [the fix for full edges](full-doors-without-a-loss.md).
- **Showed:** on real processes, one token kept dialling a full edge and never hung up. Of 30 other voters who tried a socket there, 1 got its vote in. With eight such tokens, none did.
- **Cause:** viewers' 32 extra places went to whoever came first. A token's limit of 16 sockets did not bound its share, since a superseded socket lingers in its place for 2 s.
- **Weighed and not built:** a limit on each token's places would refuse viewers who share a token, even while no other wants a place. Letting lingering sockets give way would stop one token, and not two.
- **Fix:** a socket that finds no place takes the oldest of the token that holds most, if that token holds at least two more than its own. A place counts until its socket has gone, lingering included. A token's only socket is never evicted.
- **Tests:** `AFullEdge.KeepsAPlaceForAVoterBesideOneTokensSockets` and `AFullEdge.SharesItsPlacesAmongTokensAndEvictsNoTokensOnlySocket`. Both get 503 without the eviction. On real processes, all 30 votes now counted, beside one token and beside eight.
- **Cost:** an evicted socket loses the rest of its 1.5 s, and does not linger, so it may miss its last answers or its Goodbye. Its client sends those votes again, as after any broken socket.
- **What is left:** 32 tokens can still hold a place each, or 16 if the platform's sockets hold 32. The edge cannot tell them from as many voters. A vote over HTTP still gets in there.
