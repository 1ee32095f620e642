# The close waited for banned viewers, and sockets that only vote stayed unheard after a move

- **Found by** model-made tests of the timed close. Release 0.9.0 has both.
- **Showed:** five banned viewers made a close a minute late and `forced` if their edge restarted.
- **Cause:** only the edge that sent a viewer its picture saw its ban, and no other edge reports a banned token. A socket with no run and no open vote showed its next edge no visit.
- **Fix:** edges check the bans of all seats, and the wait passes over the names of banned `sub`s. Clients show their visit on every new connection.
- **Test:** `OwnWord.IsNotNeededFromBannedViewersWhoOnlyVote`, `OwnWord.IsNotAwaitedFromViewersWhoAreBannedAsTheirEdgeDies`, `OwnWord.ComesFromASocketThatOnlyVotesAndHasMoved`.
- **Cost:** one more message on such a connection. A token with a `jti` has another name, so it is still awaited if its edge dies before it learns of the ban.
