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
