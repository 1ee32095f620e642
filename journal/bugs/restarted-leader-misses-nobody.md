# A restarted leader had forgotten a lost edge's voters

- **Found by** a model-made reading of the code, and then shown in the simulator.
- **Showed:** an edge and the stage's leader lost power together and came back, while the edge's voters stayed cut off. The member got its log back and closed on time, as `exact`, without their timely votes.
- **Cause:** the census is in memory. Live edges fill it again, but a lost edge's voters, and who has voted over HTTP, are told only once.
- **Fix:** a leader whose process is younger than the battle asks the other members for those at its first call.
- **Test:** `LostEdge.ItsVotersAreMissedByALeaderThatHasRestartedSince`.
- **Cost:** one question and answer for each member, at the close of such a battle. It is asked once, so it does not help if all members have restarted since, or the answers are lost.
