# One stage member kept its shards' results from the webhook

- **Found by** two model-made tests of the clients and connectors.
- **Showed:** in a cell of three, a third of the results had not been taken after 90 s, and `duelcast status` exited 0. Either one machine's clock was 10 minutes slow, so the receiver refused its timestamps, or only that machine could not reach the receiver. No result was lost.

## The wrong clock: fixed

- **Cause:** a post was stamped with its sender's own wall clock.
- **Fix:** it is stamped with the time on which most members' clocks agree, and with the sender's only if there is none. Members of 0.9.0 already tell their clocks.
- **Not taken:** the latest of the clocks. The example's receiver also refuses timestamps that are ahead, so one fast clock would have held up every result.
- **Test:** `OnePoster.WhoseClockIsSlowPostsWithTheOthersTime` and `OnePoster.WhoseClockIsFastDoesSoToo`.
- **Cost:** if most of a cell's clocks are wrong by the same amount, the member with the right one now follows them. Its results then wait too.

## The member without a way to the platform: fixed

- **Cause:** only a shard's leader posted its results.
- **Fix:** after each failed post, the leader asks the next member of its cell to post, and stays with it until it fails too. Nobody need tell a member's fault from the platform's, and no shard moves. It begins with format 11.
  `duelcast status` says so once a result has been refused six times, which takes half a minute.
- **Undone:** at first `status` also failed then. In a model-made test the platform answered 400 to one result and took 235 others. The manual's loop after a machine's restart, as in an upgrade or a backup, then never ended, and no command gives up a result.
  The alert `WebhooksWaiting` covers the case, and `status` still fails once a shard takes no new battles.
- **Tests:** `OnePoster.ThatCannotReachThePlatformLeavesItsFinalsToAnother` and `OnePoster.WarnsWhile*`.

| Weighed | Why not |
|---|---|
| A member whose posts fail reports that it has no webhook | In an outage of the platform all would. A cell without a webhook marks no final for posting, so results would never be sent |
| A leader whose posts keep failing hands on its shard | It cannot tell its own fault from the platform's, so each outage of the platform would keep moving running battles |
| Members tell each other when a post was last taken | It moves shards too, and learns nothing unless another member has results to post |
