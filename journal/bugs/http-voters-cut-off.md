# An audience that votes over HTTP was never missed (partly open)

- **Found by** model-made tests of the core, and then of the first fix.
- **Showed:** 18 HTTP voters were cut off across zero. 54 of 252 timely votes were `closed`, under `exact`.
- **Cause:** only a WebSocket made a voter.
- **First fix:** all who had voted over HTTP in the last 15 s counted as silent once nobody asked for a playlist. It erred three ways. A spectator's one request made a calm battle `forced`. HLS viewers who had not voted for 15 s were forgotten. And one vote during an outage ended the wait for all.
- **Fix:** a request for a playlist is anonymous, so it speaks only for tokens that may vote and have opened HLS themselves. Those are remembered for the whole battle. If the finale's video is missing too, players count who have not voted lately. Only four tokens that vote later end the wait.
- **Failed attempt:** voters who fetch nothing counted as silent if the hosts' video stopped before zero and nothing was heard since. A model-made test had hosts stop a second or two early, and plain use ended `forced`, so that was taken back (`HttpVoters.AreNotHeldByHostsWhoStopEarly`). It would need hosts who hang up to be told from hosts who fall silent, also behind a proxy.
- **Not chosen:** dropping the rule, as two model-made reviews proposed. That loses timely votes under `exact`, which [the order of promises](../hearing-the-voters.md#the-order-of-promises) puts above a late close. An address for each player would give each a sign, but HLS addresses are promised to be shared. The rate of requests says nothing behind a cache, and anybody can raise it.
- **Test:** `HttpVoters.*` and `tests/bugs/record/hls-finale-cut-off.mjs`, which lost its votes before. `AreNotHeldByAnotherPlayersLastRequest` gave `forced` before.
- **Cost:** one notice every 2.5 s for each battle at each edge with such clients, with up to 128 ranks. An HLS audience that all leaves around zero, with no host on air, makes the result `forced`. Voters whose back end opens HLS for them count as fetching nothing.

## What cannot be told apart

In each row, every node sees the same in both runs, so one of them gets the wrong close.

| A cut | Its twin, with no fault | The close | Expected to fail |
|---|---|---|---|
| Four HLS viewers vote, and are cut off | They vote and leave, since a player has no goodbye | waits | `HttpVoters.WhoVoteAndAllLeaveDelayNothing` |
| Voters who fetch nothing are cut off | They stop tapping | does not wait, or no such battle would ever be `exact` | `tests/bugs/record/http-voters-cut-off.mjs` |
| Voters who share one HLS address are cut off | A spectator stops watching as they stop tapping | does not wait | `HttpVoters.WhoShareOneAddressAreAwaited` |
| HLS viewers are cut off at zero, with no host on air | They leave | waits | `HttpVoters.WhoLeaveAtZeroLongAfterTheHostsDelayNothing` |
| All players but one are cut off | A cache asks for them all | does not wait | `tests/bugs/record/one-player-hides-outage.mjs` |

The last twin differs in the past rate of requests, unless the cache has just been put in. An edge that dialled its own public address could tell the second pair apart when the fault is in the proxy. That was not built.

## Other signs that were weighed

None of these was built.

| Sign | Why not |
|---|---|
| Steady tapping that stops before zero | A cut in the last second leaves no such gap, and a calm audience that stops early would be `forced` |
| Other battles' voters fall silent at the edge | They alone could then hold a battle that their tokens do not open |
| A fall in the rate of playlist requests | Behind a cache, one spectator could raise the rate and stop at zero. Without one, so could viewers who leave |
| A stable `sub` shows that a voter is no renewed player | A viewer who opens HLS and then signs in changes its rank too, and would lose timely votes |

## An idle HLS audience

We tried awaiting players who have not voted lately even while the hosts' video runs. `HttpVoters.WhoAreCutOffAreAwaitedThoughTheyHaveNotVotedLately` then passed.
But `HttpVoters.WhoHaveNotVotedLatelyAreAwaitedOnlyIfTheVideoIsMissingToo` and one more test failed, since a close then waits its whole minute for idle players who stop asking. So it was undone.
