# What names a vote

Up to 0.8.0 an ID named one vote of either kind. That gave two wrong answers. A gift that came after the lanes had dropped their IDs was `closed`, though its ID was in the final as a free vote.
And a viewer who knew a gift's ID could use it up for one point. [No affordable record](bugs/late-gift-closed.md) of free votes' IDs mends the first, and none at all mends the second.
So in battles that are created from format 9 on, a vote is named by its kind and its ID. A battle that runs across the upgrade keeps its rule, since its lanes hold IDs of both kinds in one set.

| Where the kind goes | Cost | |
|---|---|---|
| Into the lane's comparison of IDs | A lane knows no battle's age, so each gift must say which rule holds. Its tag has no free bit, and an escape takes 5 more bytes. The edge's index of held votes needs the kind too | Not built |
| Into the battle's serial, as a flag | No bytes, but serials order battles, expire them and follow the clock | Not built |
| The edge gives gifts another ID | The lanes do not change, but each gift list must be translated back and sorted again | Not built |
| The edge gives free votes another ID | Nothing ever lists them. One XOR for each vote, in a copy that the edge makes anyway | Chosen |

The other ID is the vote's own with its upper half masked by a hash of the ballot's key, which no client sees. Giving a free vote a gift's name therefore takes a guess of 64 bits, at 30 tries a second.
The first lane is still picked by the ID as it was sent, so `lane_of` and every stored record are as they were.

`Door.AGiftAndAFreeVoteWithOneIdAreTwoVotes` was seen to fail with the old rule. The fixtures' spilled battle of 0.4.0 shows that rule surviving the upgrade, and `VoteNames.NeverChange` pins the names.
The auditor still resends IDs as the other kind, and now expects two votes. `tools/check` adds up points by host and keeps no IDs, so it needed no change.

## Cost

`bench/run votes throughput` ran on four cores of a busy machine, with 0.8.0 and this build in turns. This build also has [the limit on free votes](free-votes.md), which the battle does not use.

| Millions of votes a second | | | | | | Median |
|---|---|---|---|---|---|---|
| 0.8.0 | 4.47 | 5.21 | 5.56 | 5.49 | 5.26 | 5.26 |
| This build | 4.50 | 5.16 | 5.47 | 5.04 | 5.55 | 5.16 |

The 2% between the medians is within the spread of either. A profile puts the edge's extra work at about 1% of all CPU: the XOR, and a vote of 32 bytes in memory where it had 24.
Two earlier series had medians 6% lower and 1% higher. Their builds had compiled the lane apart from its ID set, which then was not inlined.
