# After a full stop, a few who were back ended the wait for the rest

- **Found by** a model-made review of [the first fix](voters-forgotten-by-a-full-stop.md).
- **Showed:** all edges and stage members restarted before zero, and four fifths of 206 voters stayed cut off. Their timely votes missed an `exact` result. So did those of any audience, once anybody had asked for a playlist.
- **Cause:** the log's one count ended at 64, was rounded down to a power of two, and had the HLS players in it, for whom a playlist's request must stand.
- **Fix:** ranks are spread evenly, so the sample's last rank gives the audience's size to about an eighth. The log keeps that, and a second count for sockets alone, which no playlist answers (`src/stage/close/turnout.h`). Once half are back, each further voter who resumes and adds to the audience starts the quiet time again, until there are as many as before.
- **First tried:** letting any new voter start the quiet time again, and counting all players without a bound. A model-made test forced closes with a trickle of newcomers (`newcomers-force-close.mjs`), and with 400 past players (`past-players-outweigh-sockets.mjs`). So the count with the players still ends at 64, unless four have voted over HTTP lately.
- **Also tried:** holding every new leader to the count of sockets. `rolling-restarts-force-close.mjs` then failed once on a busy machine. By reading, the count stood still during a wait while the crowd left, and restarts wiped out the goodbyes. It now binds only a leader whose census has been wiped out (`Voters.WhoLeftWhileOthersWereAwaited*`).
- **Not chosen:** keeping the sampled ranks in the log. A renewed token has another rank, so an audience that is back could have looked missing.
- **Also fixed:** a voter who had renewed its token as it left a lost edge counted twice for a minute. Sixteen such voters, all back after the stop, got `forced`. Strangers now stand for the missed in the count, as at the close.
- **Test:** `Voters.*AfterSuchAStop*`, `tests/bugs/record/few-return-after-a-full-stop.mjs` and `renewed-before-a-full-stop.mjs`.
- **Cost:** the stage's format changed: a step when the count moves by an eighth, and twelve bytes for each battle in a snapshot. If over half give up during such a stop, the result is `forced`, where it took a half to three quarters, and never happened with 33 back. The noted size is less one standard error, so in a large battle the wait ends at about 44%.
- **Left:** any player's request still speaks for all HLS players, as it does with no restart. The README lists that.
- **Read and left as it is:** `players_in_doubt` stays set after such a stop, which is true: a player never shows its token again. `Census::arrived` dates a move 1.5 s late, since the old socket may answer a ping meanwhile. That errs only for a voter who came to the lost edge within 1.5 s of another, and was not heard there again.
