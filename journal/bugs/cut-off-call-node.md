# Why a cut-off node can pass a barred host for 3 s

If speaker and listener are both on nodes that have lost the stage or were paused, neither can know of a new bar. They see the same as in a change of the stage's leader, in which the call must go on. So only the lease's length can be chosen.

| Option | Why not |
|---|---|
| A shorter lease | It must outlast the second between two readings and an election. Readings four times a second would save 0.75 s of the 3, for four times the entries in the log |
| Answer the moderator only once every node of the call has the bar, or its lease is over | She is heard just as long, and a blanking's answer would be up to 3 s late |
| Nodes pass the battle on to each other | It helps only if a third node of that call has the stage, and its own listeners are safe already |

These are reasoned, and none was built. Only the other hosts and a moderator can hear her meanwhile. [What follows a lifting](../lifted-bars.md) is safe if either node has the stage.
