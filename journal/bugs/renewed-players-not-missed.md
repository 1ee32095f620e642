# HLS voters who had renewed their tokens were not missed

- **Found by** a model-made test of this release's fixes.
- **Showed:** 18 HLS viewers renewed tokens with a `jti`, voted, and were cut off across zero. All 18 timely votes were `closed`, under `exact`.
- **Cause:** a player shows its token once, when it opens HLS. Its later votes came under another rank, which had opened nothing.
- **Fix:** each token that has opened HLS and has not voted lately stands for one that has voted lately and opened nothing. So no more voters are missed than tokens have opened HLS, and it still takes four.
- **Not chosen:** matching by `sub`. The example back end's tokens have none, and viewers may share one.
- **Test:** `tests/bugs/record/players-who-renew-are-not-missed.mjs` and `HttpVoters.AreAwaitedThoughTheyHaveRenewedTheirTokens`.
- **Cost:** four who only watch by HLS, beside four who only vote over HTTP, look just like four who have renewed. If all requests for playlists end within 15 s of those votes, and the votes end too, the result is `forced`. The last request may be anybody's.
