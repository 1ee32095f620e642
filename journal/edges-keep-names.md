# Edges keep names, and the stage keeps bits

## The problem

In 0.10.0 every voter's name passed through its shard's leader at the join, and again at the last ping, as an entry of about 60 bytes. Only a battle with over 65,536 names was sampled.

On 64 machines, a quarter of the peak failed by that. When all battles closed, one stage member used a whole core and sent 600 Mbit/s, while its machine had five cores idle. Cuts stopped, 225 closes were up to 7 s too late, and viewers got 72,000 bridges.
A late leader made it worse, since every mark then repeated all unsaved entries: it took 137,000 to 1,120,000 entries where 46,000 suffice. A patch against the repeats cured one machine, and did nothing on 64. The work for each voter was the limit.

## The options for the count

| Option | Verdict |
|---|---|
| Fewer repeats | Measured above. It is kept as a part: over 128 unsaved items are repeated only once a second, and the reports between have only what is new |
| Log each visit as 6 opaque bytes, and match movers once, at the close | Not built. It needs no pass and is exact for old clients. But the top battle's log would carry 7 MB in a second, about half of 0.10.0's there, and grow for as long as voters come |
| A mover keeps its number, and any edge may clear it | It needs no new pass after a move. But it counts too few: a viewer signs out at one edge and in again at the next, and the first edge's late report clears her. That is `KEEPS_ITS_NUMBER` in `spec/roster.pml` |
| **A number for each run. A pass gives the old one up, and visits tie the rest** | Chosen. The model holds in 4.1 million states, and each of 15 weakened rules fails |
| Numbers committed ahead of a rush | Not needed. A million joins in a second wait 0.16 s at most |
| A stamp of the log in each pass, and enrolling everybody again after a restore | Dropped. A report names the last one that was answered, and a pass names a number. If the log lacks either, the counts are null. A restore that no living edge and no pass reveals stays unseen, as before |

The report and the entry stayed the types of format 10, with further fields. So an edge has one path for both formats, the wait exists once, and its stories kept their meaning. Only the count's first step differs by format.

## The options for the wait's sample

| Option | Verdict |
|---|---|
| 0.10.0's one sample for the battle, with a limit of a few hundred | Reasoned. With 240 edges, a lost edge has one name in it. And it never grows again, so ten who stay after a crowd has gone have none |
| Each edge samples its own plain stayers, and lists everybody else. Groups are compared within the sample that all edges share | Built first. About 40 names are too few to tell a majority: 200 cut-off voters beside 180 others were not awaited |
| **The same lists, with a weight for each name** | Chosen. The missing are all listed, so they count exactly. The bits say how many stayers an edge has, so only those who have left are an estimate |

These are `CrowdedCloses`: groups of up to 240, with movers and voters on HTTP, and outages that end 3 to 55 s after zero. *All names* is the same program in format 10.

| Votes lost, and `forced` closes | All names | Shared sample | All names | Weights |
|---|---|---|---|---|
| Battles played | 259 | 259 | 300 | 300 |
| An outage, and an edge dies | 371, 12 | 763, 10 | 428, 13 | 428, 13 |
| An outage, and the leader dies | 145, 2 | 85, 1 | 266, 3 | 266, 3 |
| An outage alone | 1,697, 25 | 1,762, 24 | 2,153, 29 | 2,153, 29 |

The 3,600 small `RandomCloses` lose 3,656 votes, against 0.10.0's 3,664. On 1,020 fresh seeds with outages of 3 to 55 s they lose 1,062, against 1,057 in format 10. The five are one battle, in which five were cut off beside five others.
Those seeds were not kept. `FreshCloses` has 1,020 others, on which the two formats lose the same votes in every battle: 665 in outages alone, 225 where an edge dies too, and 73 where the leader does.
No run stated too few unheard voters. Of the 600 calm battles 21 are `forced` if phones vanish without a word, as before, and none if they hide their pages first.

## What it gains

`bench/run roster`, with a stage cell of five on four cores of a busy machine. A voter joins, closes and joins the next battle. The two programs alternated, three times each, and the figures are the busiest member's.

| Voters and edges | Figure | 0.10.0 | Now |
|---|---|---|---|
| 55,200 on 12 | Bytes a voter | 698, 701, 698 | 19, 18, 19 |
| | CPU ns a voter | 6,900, 7,700, 6,400 | 470, 1,070, 800, which is near the noise |
| 1,104,000 on 240 | Bytes a voter | 127, 132, 134 | 19, 19, 18 |
| | CPU ns a voter | 860, 970, 830 | 240, 260, 290 |
| | Cores in the busiest second | 0.27, 0.33, 0.33 | 0.11, 0.12, 0.11 |
| | A join's longest wait, s | 0.45, 0.64, 0.48 | 0.13, 0.16, 0.16 |
| | Missed cuts | 0, 2, 0 | 0, 0, 0 |
| 1,000 on 4, once | Bytes a voter | 887 | 564 |

The aim was a tenth. At 55,200 voters the bytes are a 37th, and the CPU a 7th to a 15th. At a million it is missed, since 0.10.0 sampled there too. In a small battle, an edge's 64 names and its reports' fixed parts are most of the cost.

Each step by itself, at 1,104,000 voters, in one or two runs:

| Step | Bytes | CPU ns |
|---|---|---|
| Numbers, and a sample for each edge | 45 | 520 |
| Names are held back while the sample shrinks, each life indexes its own, and the wait looks once a call | 29 | 250 to 310 |
| A large crowd's reports keep 100 ms apart. The benchmark's first report also went from 46 names to one, as an edge's does | 19 | 240 to 290 |

With 20 battles and 20,000 viewers closing at once on a stage that is 14 times slower, 0.10.0 closed 12 s late and broke `gapless` 20,000 times. Now the close is 0.10 s late, and the run passes. Each was played once.

At twice that size and 7 times slower, four cores are too few for the edges. In three runs the closes were 0.26, 1.15 and 0.18 s late, joins took 2.7 to 12 s, and two had bridges. The one run whose metrics were read missed no cut.
A move of 30,000 viewers to the next battle, with the stage 20 times slower, had joins of 0.77 s and passed. While other work filled the machine it had 2.4 and 2.6 s, against 1.7 s for 0.10.0 and 1.5 s with the stage at full speed. The edges then waited for two to three cores.

### A second pass

A profile at 1,104,000 voters showed the leader's time in cache misses. Its tree of entries has four to a node, each insert went down it twice, and the wait walked it about 25 times in a grace.

| Change | Why it helps |
|---|---|
| An entry, a visit and a summary leave out their empty fields | A plain entry takes about 29 bytes in place of 63 |
| A plain voter's answer to the last ping is only its bit | A mass close then has no work for each name, in small battles too |
| The bits lie in a flat array, and an insert finds its name's neighbours by its own place | Fewer misses |
| Before the last ping, the wait rests 100 µs for each entry. Until the deadline it looks once a call | Fewer walks |

Bytes fell from 17.5 a voter to 10.6 and 10.0, which is a 13th of 0.10.0's. The CPU fell from 242 ns to 182, 189, 179 and 215, which is a fifth of 0.10.0's and still misses the tenth. The changes were not timed one by one, but for the single look a call, whose gain is within the noise.
In the last profile the roster's own code has about 85 ns. The rest is the kernel and the log: reports make an otherwise idle shard commit 40 entries a second in place of 4. Longer gaps between reports would save that, and every join would wait for them.

| On four busy cores, once each | The close is late by | Joins, p99 | Missed cuts, bridges | Verdict |
|---|---|---|---|---|
| 20 battles with 20,000 viewers close at once, on a stage 14 times slower, with four edges | 0.10 s | 0.15 s | None | Passed |
| The same with two edges, which were full | 0.09 s | 3.4 s | None | Failed |
| 15,000 viewers move to the next battle, on a stage 20 times slower | 0.16 s | 0.53 s | None | Passed |
| 30,000 do, which fills the edges and the generator | 0.20 s | 3.9 s | None | Failed |

On 32 idle cores, 40 battles with 40,000 viewers closed at once on a stage 7 times slower. With eight edges and with four, the run passed: the close was 0.07 and 0.06 s late, joins took 0.07 s, and there was no missed cut or bridge.

## A member's shards

On 64 machines, busy members had handed their shards to the one that seemed idle, shortly before all battles closed. No measure of the present load foresees that. So a member is now handed no more logs than each must lead while only a majority runs, unless their leader cannot go on.
With two of three members slow, the third ends with four of six logs, since both may see the same room at once.

A member still has one loop. `duelcast fleet` gives a machine more members when the stage's work needs more loops, as it does with edges. Threads for single shards would have to split the write-ahead file, the links and the chunks that they share, and were not tried.


## One rule for the wait

A simpler wait awaits any four who fell silent within 3 s for 120 s times their share of the audience. In a study of 0.10.0 it lost 953 of the 3,664 votes, but made nine stories late. The hope was that hidden pages, which now say Leave, would end that.

They do for pages: no calm battle of 600 was late under either rule, also when a tenth of the Leaves were left out. But 11 stories were still late, of which three have crowds that the trial did not weigh. In the others no Leave can come: the voters use HLS,
lose their signal, or leave with their edge. Every client of 0.10.0 is such a voter too. Those closes have no spell, so today's rule stays.

## What went wrong on the way

- Dropping the names that an edge's sample had lost scanned all edges' entries, and took half of the leader's time in a rush.
- The sample first counted names that are listed anyway. A crowd of sockets that only vote was then estimated, though the log had them all.
- With a sample, nearly every mover looks like a stranger, so strangers were no longer matched. Twelve movers with renewed tokens then forced a close beside 200 stayers. They are now matched by their visits, which is exact.
- A mover without a pass whose old socket lingered was listed only once that edge missed it, and could be counted twice. Edges now [report the visits](visits-at-the-edge.md#three-false-counts-of-unheard-voters) of such clients.
- The witnesses of a close were the battle's five named edges for as long as one had ever served it, so stopping those five forced the close. Others may now vouch once nobody whom the five served at the end is missing. One such voter then still forced it, so three quarters are now enough: the rest were told of the same edges.
