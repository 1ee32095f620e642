# A restarted leader had forgotten a lost edge's voters

- **Found by** a model-made reading of the code, and then shown in the simulator.
- **Showed:** an edge and the stage's leader lost power together and came back, while the edge's voters stayed cut off. The member got its log back and closed on time, as `exact`, without their timely votes.
- **Cause:** the census is in memory. Live edges fill it again, but a lost edge's voters, and who has voted over HTTP, are told only once.
- **Fix:** a leader whose process is younger than the battle asks the other members for those at its first call.
- **Test:** `LostEdge.ItsVotersAreMissedByALeaderThatHasRestartedSince`.
- **Cost:** one question and answer for each member, at the close of such a battle. It is asked once, so it does not help if all members have restarted since, or the answers are lost.

## After a rolling restart

- **Found by** a model-made test of this release's fixes.
- **Showed:** edges and stage members were restarted one by one, and 18 HLS viewers were later cut off across zero. All 18 timely votes were `closed`, under `exact`.
- **Cause:** only a leader asked, and only at zero. By then no member knew who had opened HLS.
- **Fix:** every member that is younger than a battle also asks when it first hears of that battle's voters.
- **Test:** `tests/bugs/record/players-forgotten-by-restarts.mjs`.
- **Cost:** one more question and answer for each member and battle after a restart.

A rolling restart during which no edge tells of the battle is [as a full stop](voters-forgotten-by-a-full-stop.md).

## After a full stop

- **Found by** a model-made test of the fix above.
- **Showed:** all edges and stage members stopped at once, and 18 HLS viewers were later cut off across zero. Their timely votes were `closed`, under `exact`.
- **Cause:** nobody remembered who had opened HLS, and the close took that for nobody having done so.
- **Fix:** a member *remembers* a battle if it is older, or one that remembers has answered it. A leader that does not counts all who have voted lately over HTTP as players.
- **Test:** `HttpVoters.AreAwaitedThoughNoNodeRemembersThatTheyOpenedHls`, `HttpVoters.AreNotHeldByAnotherPlayerAfterARollingRestart` and `tests/bugs/record/players-forgotten-by-a-full-stop.mjs`.
- **Cost:** in such a battle the result is `forced` if the last request for a playlist comes within 15 s of four last votes over HTTP, whoever made it.
