# A ban that follows the battle

A platform could not get rid of one viewer: a token cannot be revoked, and a room's token opens every later battle. A ban names a `sub`, and must hold in the battles that follow.
The difficulty is that the next battle lives in another shard, may be named before it exists, and does not know which battle came before it.

| How the next battle learns of it | Why not, or why |
|---|---|
| The platform lists the bans when it creates a battle | A back end that forgets lets the viewer back in, and a ban that crosses the creation is lost |
| One list for the whole fleet | Every join would depend on one cell, or on copies that can be old |
| The earlier battle's leader keeps offering its bans until the next exists | The viewer joins and votes in the gap, and the earlier battle must stay in memory for as long |
| The calls carry it, and a shard keeps bans for a battle that it has yet to create | Chosen |

Only the last was built. A ban commits in its battle, and the answer shows that battle's `next`. A call that names a next battle commits, and its answer shows the bans.
Both are entries of one log, so the later sees the earlier. Its edge then bans down the chain before it answers, and a failure on the way is a 503, which the caller repeats.
A caller that does not, because the battle shows its `next` already, leaves the bans behind. The manual says so.
Bans only add up, so they need no `If-Match` and a late copy does no harm. That is also why none can be lifted: an unban would need an order across shards.

A battle holds a 64-bit hash for each `sub`, so its list cannot be read back. It travels with every change of the battle to every node that watches it, which is why it ends at 1,000, or 9 KB.
A battle without bans costs one test of an empty list for each step of a viewer, and no further command.

An edge goes by its own copy of the battle, so a vote can count between the ban's answer and its news. Asking the stage for each vote, as it is for a host's requests, would put every vote through the shard.
A socket that only votes is not closed, since it belongs to no battle. Its votes are `forbidden`.
