# An audience that votes over HTTP was never missed

- **Found by** a model-made test of the core.
- **Showed:** 18 HTTP voters were cut off across zero. 54 of 252 timely votes were `closed`, under `exact`.
- **Cause:** only a WebSocket made a voter.
- **Fix:** edges tell the stage who votes over HTTP, and when a playlist was last asked for. When the playlists stop, those voters count as silent. An audience that fetches nothing gives no sign but its votes, and their end looks like any pause in tapping. That part stays open, and it is what the finder's case plays.
- **Test:** `HttpVoters.*`. `tests/bugs/record/http-voters-cut-off.mjs` is expected to fail.
- **Cost:** one notice every 2.5 s for each battle at each edge with such clients. A battle whose last HLS player leaves is held if four tokens had just voted over HTTP and they are most of its voters. One request of a spectator can bring that about (`HttpVoters.AreNotHeldByAnotherPlayersLastRequest`, expected to fail). A model-made test showed it on real processes, also with six HLS viewers who simply left. We kept the rule, since a lost vote is worse than a late close.

All HTTP voters share the time of the last playlist request of anybody. So one player that is still heard hides their outage (`tests/bugs/record/one-player-hides-outage.mjs`, from a model-made test, expected to fail).
A sign for each voter would cure both errors, but an HLS address is shared and cached.

The same test found that an HLS viewer is forgotten 15 s after its last vote, though it still polls. An audience that is cut off as its finale begins then loses its votes (`tests/bugs/record/hls-finale-cut-off.mjs`, expected to fail).
