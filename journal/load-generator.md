# The load generator

## The problem

One process has 20,000 descriptors, so 160,000 viewers on one machine already need a dozen processes, and the top battle
needs about 150 machines that cannot count on a channel between them. Yet the scenario format is global: a flip lasts
until the new leader is ahead in votes *sent by everybody*, a storm picks from a battle's whole audience, and `cold` and
`small` depend on other viewers.

## One schedule, computed everywhere

| Option | Verdict |
|---|---|
| A coordinator hands out actions | Not tried: it needs the channel, and its delays would be part of every wait |
| Each part draws its own share with its own seed | Not tried: the run would change with the number of parts, and flips and audiences would be guesses |
| Every part computes the whole schedule and skips what is not its own | Chosen |

The price is that each part walks every vote. For the unscaled top battle (3 million actions a second) that took 0.36 and
0.41 CPU seconds a second at first, half of it in picking a random voter from a 4 MB deck. Giving the picks a stream of
their own, which can be read ahead and prefetched, and cheaper rounding brought it to 0.22. The whole peak went from 0.57
to 0.29, with 0.5 s of setup. These are single runs on a machine at a load average of 30 to 45.

A part now counts other parts' burst votes in a loop that builds no action. The top battle's whole schedule takes 1.0 CPU
second as part 4 of 500, under 0.1 cores during the burst, and the peak at 0.125 takes 0.26 s as part 4 of 200. That is
still not proportional to the part's share: a flip needs the count of everybody's votes. Reading further ahead changed nothing.

## Small records

With every Nth viewer in a part, each part saw nearly every battle, and verified and recorded its segments again. The peak at
0.018 in 30 parts wrote 371 MB.

| Option | Verdict |
|---|---|
| Sums of hashes over aligned blocks | Not built. A viewer's first and last blocks are partial, and cannot be compared with another part's sum |
| A byte of hash for each segment | Not built. It would miss one differing segment in 256 |
| Keep a battle's viewers in few parts | Chosen |

The schedule is the same as before, and only who plays a viewer differs. Most battles then belong to one part, which compares
their copies itself and drops the indexes whose checks follow from their neighbours'. Shared battles keep a 32-bit hash for
every segment. With numbers in delta-coded columns and gzip, parts of 5,000 viewers wrote 179 to 259 KB at scale 0.005, where
they had written about 12 MB. That is small enough for the merge to load them all.

## Bytes that the generator reads late

A generator that falls behind reads several segments at once, which looks like a break of `bitrate`. Leaving such bytes out
would let a long lag hide real excess. They now count, and only the windows that begin with them start earlier: at the last
moment when the socket was known to be empty.

## Groups are decided at the merge

The first plan was to mark a tap cold if no viewer *of the same part* was receiving that rendition on that edge. With
hundreds of parts and edges nearly every tap would be marked, and the warm ones would hide the cold p99. So parts log their
taps and the spans in which they received each rendition, and the merge groups them. `fault_hit` is decided there too,
so faults on other machines can be described afterwards. A record therefore grows with taps, unlike the other checks.

## Phone paths

On loopback a segment is acknowledged at once, so load runs could not see that an edge which waits for each acknowledgement
falls behind on a long round trip. The kernel at hand has no netem, and netem would not say which bytes it dropped.

| Option | Verdict |
|---|---|
| A TCP proxy that delays bytes | Not built. The edge's kernel would see no loss and no round trip, and those are what is tested |
| A namespace and a veth pair for each viewer | Not built. It still needs netem, and viewers come and go every second |
| One tun device for each part, and an address for each viewer | Chosen. Routing rules send the addresses' packets there, so none is rewritten |

The link has its own thread, which wakes every 0.5 ms, because a part's pauses to verify segments would otherwise be jitter on
every link. With the edge of 0.1.0, one run of `phones.toml` on a shared machine gave a tap to display p99 of 1.57 s, 2.9% stalls
and 228 late bars. The generator took 54 CPU seconds in three parts for those 60 s.

The checks need to know when each byte of a message arrived. The link logs TCP sequence numbers, and the socket says where a
message ends among the connection's bytes. With TLS that is the end of the record less the bytes that follow in it, so OpenSSL's
read-ahead is off on these connections. A message is taken to be the bytes just before that point, which misplaces 22 bytes
a record. The log first followed a viewer's newest SYN. That is wrong once a client races two edges, so it now follows the port
that messages come from.

## Timed battles and time 0

A battle's clock starts at its creation, and half of the battles alive at time 0 must close by it on schedule. A local run used to
choose time 0 only after all viewers were seated, which is after those battles are created.

| Option | Verdict |
|---|---|
| Time only the battles that start during the run | Not built. In 60 s of the peak that is one battle in six, and never the top one before its finale |
| Seat viewers in stand-in battles, and move them just before time 0 | Not built. The move needs a guessed lead too, and leaves viewers on edges chosen for another battle |
| A call that moves or starts a battle's clock | Not built. It would remove the guess, but only the generator needs it so far |
| Fix time 0 first, and start again with twice the time if the setup is late | Chosen. Runs with `timed_share = 0` still wait until all are seated |

Voting lasts for whole segments, so a timed battle is created at the moment that makes its close fall on the schedule, and not up to
a segment after it. The same clock is why the next battle need not exist when it is named: creating it early would start its countdown.

## Departures

- Battle IDs are derived from the run and a cell's epoch, where a platform would mint them. Finding them by listing would
  have each of hundreds of parts read all 40,000 battles. The cost: new battles do not avoid a sick cell, which can only
  make a run look worse.
- Resends through another edge use the bulk vote socket. Over HTTP, a tally outage in a finale would hold one connection
  for each open vote.

## Wrong guesses

- The schedule was first driven by the same alarms as the clients' deadlines. Those wait until all pending input is read,
  so that a busy generator blames no edge for silence, and that is wrong for an open-loop schedule. It now has its own timer.
- Late actions at scale 0.02 looked like a fault of the generator. A part was running 0.2 s a second and waiting 0.7 s for
  a core on a machine with no idle time. The report now gives that wait.
