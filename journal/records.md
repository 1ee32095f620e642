# What is kept of a battle

A dispute could not be answered the next day, and nobody could look at a blanked host. The options were weighed by reasoning, and only the chosen ones were built.

| Need | Chosen | Not chosen |
|---|---|---|
| Events | The shard writes them as it applies its log, and puts them into the battle only when that is settled. They then share the result's copies and expiry | In the running battle, each change would take them to every watcher. A table of their own would need its own repair |
| The score over time | At most 64 samples, with a step that doubles | One a second would be several times the rest of a result |
| When a gift counted | A lane's entry has its leader's time, and a battle notes it once for each entry with gifts | A time in each ID's record would lengthen the path of every vote |
| Stills | The stage's leader gives the newest chunk, and a mixer decodes it | An edge would save a hop, but a decoder's crash there drops thousands of viewers |
| The peak audience | Edges report the duration of the pictures that they sent, and the leader spreads it over the seconds that it covers | Summing each edge's count takes a viewer who moves for two. The counts that widen a battle are only good to an eighth |
| A recording | It pulls segments by their index over HTTP | A WebSocket gives bridges for what is over 1.5 s late, which are gaps in a file |
| The log of runs | Off by default, with a share of the viewers that their `sub` picks | Always on, it names people and writes most when an edge is busiest |

## A model-made review

In 56 battles with kills, pauses and racing repeats, the events listed one start and as many extensions as had been accepted. Stills, usage and gifts' times were only read, with no finding.
