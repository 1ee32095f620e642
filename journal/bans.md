# A ban that follows the battle

A platform could not get rid of one viewer: a token cannot be revoked, and a room's token opens every later battle. A ban names a `sub`, and must hold in the battles that follow.
The difficulty is that the next battle lives in another shard, may be named before it exists, and does not know which battle came before it.

| How the next battle learns of it | Why not, or why |
|---|---|
| The platform lists the bans when it creates a battle | A back end that forgets lets the viewer back in, and a ban that crosses the creation is lost |
| One list for the whole fleet | Every join would depend on one cell, or on copies that can be old |
| The earlier battle's leader keeps offering its bans until the next exists | The viewer joins and votes in the gap, and the earlier battle must stay in memory for as long |
| The calls carry it, and a shard keeps bans for a battle that it has yet to create | Chosen |

Only the last was built, and at first in the wrong order. A call committed in its own battle, and its edge then banned down the chain. A failure on the way was a 503, which the caller had to repeat.
One that did not, because the battle showed its `next` already, left the bans behind.

| Order | Why not, or why |
|---|---|
| Read the bans, pass them on, and then name the next | A ban that commits in between sees no next, and is confirmed without reaching it |
| Name it, but hide it until the bans have arrived | A third state of `next`, which some leader must finish or undo |
| The shard refuses the command until its caller says that it has passed on exactly the bans now due | Chosen |

The refusal names the heir and the people, so the edge needs no read, and it comes only after every other check. A ban goes the same way, to the furthest battle first.
So at every point of the log, a battle's next has all its bans. That has two costs. A call that fails may have banned somebody in a battle that never becomes the next.
And while the next battle's shard is down or its list is full, a ban fails in this battle too, unless the platform clears `next`.

Bans only add up, so they need no `If-Match` and a late copy does no harm. That is also why none can be lifted: an unban would need an order across shards.

A battle holds a 64-bit hash for each `sub`, so its list cannot be read back. It travels with every change of the battle to every node that watches it, which is why it ends at 1,000, or 9 KB.
A battle without bans costs one test of an empty list for each step of a viewer, and no further command.

An edge goes by its own copy of the battle, so a vote can count between the ban's answer and its news. Asking the stage for each vote, as it is for a host's requests, would put every vote through the shard.
A socket that only votes is not closed, since it belongs to no battle. Its votes are `forbidden`.

## A model-made review

With the next battle's cell down, a moderator cannot get a viewer out of the running battle: 15 s of repeats changed nothing. Once `next` was cleared, the ban held within 3 s.
Banning here first would bring back the battle that shows a ban which its next lacks. A fix needs a second list, of those who are kept out here and not yet shown as banned.
That list is now `banned_here`. An edge adds to it when the next battle's cell has not answered for 3 s, and still fails the call. `Bans.NeedNoOtherCellThanTheirBattles` holds.

## Long chains and waves of bans

Model-made tests found [a walk whose work grew with the cube of the chain](bugs/ban-in-a-long-chain-stalls-the-edge.md), and [a naming that never came through](bugs/bans-starve-the-next-battle.md).

| For the long chain | Why not, or why |
|---|---|
| Always ban `here_only` first | Every ban would have two events and a further commit, and one that a full list refuses would hold all the same |
| **One walk with a stack, and `here_only` after 1 s** | Chosen |

| For the naming | Why not, or why |
|---|---|
| Record the coming `next`, so that later bans go there too | It is the hidden `next` above, and a ban would have two heirs |
| Take the naming, and move the newer bans to `banned_here` | They were confirmed, and nobody would pass them on if the edge died |
| **After a round in vain, the leader has new bans wait** | Chosen. Nothing is stored, so nobody has to finish or undo it. The wait ends with the naming, or after 2 s, which doubles until it outlasts a walk |
