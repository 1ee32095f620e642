# Leave cleared a voter whose vote the edge then dropped

- **Found by** a model-made test of [the fix for refused votes that counted](forbidden-lobby-vote-counts.md), which caused it.
- **Showed:** three viewers of a cut-off edge voted for a new guest, and closed their pages. The result lacked their votes, and had 0 unheard. An edge that was paused across the start did the same.
- **Cause:** a clearing waited only for votes on their way to the tally, and not for those that awaited the stage. It also took for granted that the edge would cast them.
- **Fix:** a clearing waits until all earlier votes on sockets are answered. It is void if its own socket's answer is not lasting.
- **Test:** `OwnWord.ClearsNoVoterWhoseLastVoteIsThenHandedBack`.
- **Cost:** a voter who leaves just before a `retry` is unheard, even if the edge casts that vote later.
- **Open:** an edge still drops a vote that another edge may have refused, so it counts only if its client sends it again.
