# A home machine for each battle

## The problem

The [ring](ring-placement.md) placed nodes and ignored machines, so nearly every segment crossed the network on its way to an edge. On 8 machines at
scale 0.031, `39e465f` filled their links and failed. A throwaway patch that cut the ring into one stretch for each machine passed there, and
kept every promise at the whole peak on 250 machines. It assumed equal machines, dropped all load sharing, and relied on clients asking the right edge.

The ring also moved too much: one mixer added to 344 moved 4,197 of 40,000 battles. And its load board sent every edge the load of every other.

## Finding the home

These figures are from a small model, in which a 250th machine joins a fleet with 40,000 battles. A fair share is 160. Each is the mean of 20 fleets.

| Option | Battles moved | On the fullest machine | Outcome |
|---|---|---|---|
| Equal stretches of a circle, as in the patch | 13,322 | 197 | Every boundary shifts |
| The next machine from a hashed place | 174 | 973 | Many places for each machine would even it out, but give it as many sets of neighbours |
| The home's name in the ID | 0 | Not modelled | Not built. Its bits would come out of the 64 random ones that keep IDs apart, and 0.1.0's IDs would need a second rule |
| Rendezvous hashing over all edges | Its share | Its share | Chosen, in `834fc8e`. `Homes.AddingOrDrainingAMachineMovesLittleMoreThanItsShare` holds it to 1.25 shares |

Rendezvous over the whole fleet had lost to the ring, because it gave every node every other as a peer. Here it only picks the home, and all else is
relative to that machine. Minting tries nonces until one has the wanted home, and then takes a shard near it. Edges are the tickets, not mixers, since
mixers pass work on by themselves and a full edge costs its viewers a connection. That also weighs machines of different sizes without a setting.

The price falls on fleets whose roles have separate machines. With 120 edges and 40 mixers at hashed places, the same model makes the busiest mixer
first choice for 1.9 times the mean. Admission then spills the excess.

## Fanning out

A battle on 250 machines would have its home send each rendition 249 times. The relays now form a tree with six branches, in the order of the fallback homes, so
that a battle which covers only the nearest machines uses no others. Four branches would have sent less, but add a fourth hop at 250 machines. Letting mixers
redirect their seventh subscriber would spare a stray viewer the hops, but needs state and messages. Neither was built.

Mixers count a rendition's bitrate once for each subscriber. The first form counted subscribers at each cut, and a story found a mixer 5% over its limit, because
a cold battle's renditions were admitted faster than that. They are now counted at each admission too. A rendition that widens later is not moved.

## Directions without a load board

An edge now hears only the edges of seven machines, so a distant one cannot tell that a home is filling. The estimate of the audience has to be right by itself.
It used to discount the first askers, which would put 17 viewers for each edge of the fleet on the home. It no longer does.

In simulation, on 250 machines of 4 edges with no loads posted, one battle grew by a constant factor from 20 viewers to a million in a minute. Each viewer asked a random edge.
A fair part is 1,000 an edge and 4,000 a machine.

| Viewers | Even draw (`e53ac3e`): machines, fullest edge, fullest machine | The later of two draws (`c7523c4`, chosen) |
|---|---|---|
| 121 | 1, 114, 121 | 1, 117, 121 |
| 4,472 | 10, 1,460, 2,833 | 15, 1,072, 2,341 |
| 27,144 | 124, 2,006, 4,983 | 132, 1,129, 2,833 |
| 1,000,000 | 250, 3,069, 9,205 | 250, 2,105, 6,723 |

In a model of a steady audience of 50,000, the chosen draw costs evenness: 1,803 on the fullest machine, against 1,256.

An edge used to be crowded at 1.05 times the mean load. Homes differ by more than that by chance, and their battles' viewers would be sent across the network for
nothing. It is now crowded only above 0.8. Of the six time constants in directions and the load board, four are left: two memories, how long a rush lasts, and the period of posts.

## What failed

Without the tight rule, a run whose clients all asked the same four of 16 edges left about 4,200 viewers on each of those and 1,000 to 2,300 on the others, and the four jammed in
the finale. An app that knows a few edges would do the same. Edges now also post how often they are asked, and one that is far above its neighbours keeps nobody.
It takes 2,250 askers to notice, so the first rush on an idle fleet is still uneven by that much.

## Left open

- Clients try the fallback edges in a random order, so a dead home's viewers spread over four machines while its mixing moves to one.
- A battle that follows another stays at its home, so a new machine gets only battles that follow none, and its share of those that are running.
