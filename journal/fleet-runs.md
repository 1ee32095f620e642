# Fleet runs

## The problem

A run on many machines needed a script outside the project, a guessed start time, faults caused and described by hand, and records gathered
afterwards. A missed start lost the run. `docs/load.md` describes the command that replaced this, and `docs/scaling.md` has the current figures.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Who decides | One machine gives fixed orders, and a local run is the same code with no other machine | Every machine following the scenario alone: victims depend on all nodes' loads |
| Timed battles at time 0 | Seat the others first with no deadline, then fix time 0 from how long that took, and start again if it is missed. That still estimates | Closing them by a call, which would time a tenth of the battles and not half. A lobby battle for each, which doubles the setup |
| Cutting one of the nodes that share an address | Each node has a group of its own, and nftables notes the connections that it makes | An address for each node, which the rented network does not route |
| Whom a fault touched | Each machine asks its nodes about all battles, 1,000 in a call | One call for each node and battle: a million at the peak, for only the top 1,000 ranks |
| Delaying packets without netem | nftables forwards arriving packets to a tun device, and a thread writes them back. No route changes | Routes into the tun device, as phone paths have: they would have to send packets on from a machine whose network is not ours. A netfilter queue, which this kernel offers only through iptables |
| When a blackout strikes | Each machine sets timers in its kernel before time 0 | An order from the first machine, which would cross the very links that are under test. Running nft at each event was built first, but pictures once flowed 1.5 s into a blackout on a very busy machine, probably because nft was slow |
| Where a blackout drops | On arrival | On sending, which TCP is told of and does not treat as loss |
| What a broken run leaves | Each answer carries the machine's latest seconds, so a machine that falls silent has already told of its decline | Collecting them at the end, when the machines of interest cannot be reached. Sampling packets by role, which needs a raw socket: the nodes' own byte and ping counters are used |
| Mixer samples | Only a battle's own part takes them, from its first two mixers. On a fleet these usually share a machine, so `identical` no longer compares different processors there | Any mixer, which made each edge dial mixers all over the fleet |

A profile of one part with 8,000 viewers showed no easy gain. The kernel took 47%, mostly to poll and read sockets, and no function of the program took over 6%.

## Every run

VMs of 8 cores, as `docs/scaling.md` describes. "Faults" is the scenario's `-machines` file. A number after + is machines that only played viewers.

| Machines | Scenario and scale | Result |
|---|---|---|
| 8 | Peak 0.031 | Failed: `bitrate` 449, `gapless` 384, `bar_fresh` 182, `switch` 2, and the way back to live |
| 8 | Faults 0.025 | The setup was late, and then stuck |
| 8 | The same | Failed: `bitrate` 336, `bar_fresh` 176, `gapless` 18, `switch` 4, and the way back to live |
| 8 | Peak 0.031, traced | Failed as the first. All but 89 bridges were on bad links. **Fix 1** |
| 8 | Peak 0.031, traced | Passed |
| 8 | Faults 0.025 | The setup was late, and then stuck, with 1.8 million packets dropped so far on one machine's link |
| 8 + 2 | Faults 0.025 | Failed: `gapless` 13, in the setup where the report gives a time |
| 8 + 2 | Top battle, faults, 0.12 | Passed |
| 32 | Peak 0.125 | Failed: `bitrate` once, on a bad link |
| 32 + 2 | Top battle, faults, 0.6 | Passed, on the second attempt at the setup. **Fix 2** |
| 8 + 2 | Faults 0.025 | Passed |
| 24 | Faults 0.02, across | Passed |
| 32 + 2 | Faults 0.119 | Failed: `bitrate` 2,534, `gapless` 2,134, `switch` 93, and the way back to live by 14 s. The timed examples lie in the setup. **Fix 3** |
| 32 + 2 | Faults 0.119 | Passed |
| 32 | Peak 0.125, straight after it | A part ran out of descriptors. **Fix 4** |
| 32 | Peak 0.125 | Passed |
| 32 + 2 | Faults 0.119, `03883a3` as are the next eight | Passed |
| 250 | Peak 1 | A part ran out of descriptors in the setup |
| 96 | Peak 0.384 | The same, after the finale |
| 62 | Peak 0.248 | Passed |
| 58 + 2 | Top battle, faults, 1 | Passed |
| 32 | Faults 0.03, across | Stopped, unfinished, 70 s after its last close |
| 62 + 2 | Faults 0.242 | A part ran out of descriptors in the setup |
| 32 | Faults 0.025, across | Passed |
| 32 | `peak-steady.toml` 0.125 | Passed, but packets rose from 22,700 to 39,600 a second |
| 62 + 2 | Faults 0.242, `402a4bc`, 12 stage cells | No verdict: its machines were given up by mistake 35 s after the last close. At 55 s two healthy machines had lost all their viewers |

1. A slow viewer's buffer held one segment, so the kernel closed its window while its link had room: 26,246 times on one machine, against 3,055 with four
   segments. A viewer that was slow and also stalled was excused for only 1 s. Both changed the generator and its checks, and not the system. The 89
   bridges of healthy viewers went too, which is not explained, and a second try on one machine did not reproduce them.
2. A fleet's parts seat 1,000 viewers a second and not 4,000. A slow viewer's backlog is excused for 1 s after its overrun. That this was the cause of the
   one `bitrate` break is a guess.
3. With over half of the local ports in use, `connect` took 0.36 ms, and 0.035 ms with a port range of the socket's own. The generator's CPU fell by a quarter.
4. Connections to a machine's own edges came from one address, and closed ones kept their ports for a minute. They now come from 250. The first two stuck
   setups also followed another run at once, so they may have had this cause. Running out of descriptors came back at 62 machines and more, so it had another too.

| Core-hours | For |
|---|---|
| 24 | 8 machines |
| 82 | 34 machines |
| 111 | Starting 218 more |
| 156 | The whole peak, of which half was copying the program |
| 122 | The next four runs, side by side |
| 116 | The last four runs |
| 611 | In all |

## What was open at 0.2.0

- **The breakdowns.** On 250 machines the first to fall silent for good was m247, the home of one of the two largest battles, which had no cell member. Far edges had
  links straight to its mixers. An edge that finds a segment late asks a second upstream, and the home's mixers are next in its list after two relays. So a
  thousand edges may turn to one link at once. On 62 and 96 machines the first were machines with a stage node. Neither guess was tested.
- **CPU.** An experiment on `39e465f` carried 18,000 viewers a core, and these runs 12,000 to 13,800. Edges and mixers each cost about 1.3 times as much.
  The two were not run on the same machines, so slower processors and slower code are not told apart.

## After doubt

[Doubt](doubt.md) explains the breakdowns. The runs below have the stricter checks, and `docs/scaling.md` has their waits. Together with three failed starts they cost 225 core-hours.

| Commit | Run | Outcome |
|---|---|---|
| `21d9778` | `blackout.toml`, 48 machines | Recovered. A late close, and `bitrate` once |
| `21d9778` | `peak-machines.toml` on 34, and `peak.toml` on 8 | `gapless` 83 and `switch` 1, and `gapless` 74 |
| Shortly after | `peak.toml` on 8, printing each unexcused bridge | `gapless` 48. All that were printed were slow viewers at 28 kbit/s on a rung of 15 or 20, whose bytes came in bursts |
| Shortly after | `top-battle-machines.toml` on 42 | The generator fell 6 s behind, and 967,853 timely votes missed the close. 0.2.0 was run on 60 |
| `67a7b52`, with a slow viewer's buffer of at least 2,500 bytes | `peak-machines.toml` on 34, and `peak.toml` on 8 | No bridge, but `bar_fresh` 340 and 197, and back to live 0.5 s late. Not kept |
| `b347244` | `blackout.toml`, 48 machines | Recovered. A late close, `bitrate` 5 and `switch` 2 |

A slow viewer's buffer is either too small for its link's speed or hides its backlog from the edge. Reports from the viewer should end that. We did not go to 250 machines, since the run on 8 does not pass.

Release 0.2.0 passed `peak.toml` on 8, 32 and 62 machines with tap to display of 0.80 to 0.81 s, `peak-machines.toml` on 10 and 34, `top-battle-machines.toml` on 60, and `peak-steady.toml` on 32, where a
machine's packets climbed from 22,700 to 39,600 a second in six minutes. A stage node had 57, 203 and 356 links on 8, 32 and 62 machines.

## With the window and calls

`top-battle-machines.toml`, unscaled on 62 machines at `db4342e`, with a lag of 1 s added to its finale, counted all 30.3 million votes, and none that was timely missed the close. It failed on time:

| What | Measured | Cause |
|---|---|---|
| A vote's answer, p99 | 24 s, and the close 30 s late | After the faults one tally member led every lane, and took about a million votes a second. Its peers were catching up by snapshot, so it could hand nothing over |
| That member's link | 1,652 Mbit/s | The same, before [spill](spill.md) |
| `bitrate`, `switch`, `gapless`, `bar_fresh` | 10,071, 7,558, 380 and 18 breaks | The generator fell behind. One way to the first was a busy client's round trip |
| One viewer without a picture | 112 s | Probably an edge that waited for a report which it had not asked for |

Three more runs had [spill](spill.md), which held each member of the further cells to about 260 Mbit/s before the faults in the one where we looked. All three lost timely votes:

| Commit | Timely votes lost | A vote's answer, p99 | The close |
|---|---|---|---|
| `e8710ee` | 13,711 | 22 s | 14.6 s late |
| `8f18294`, with logs of every old batch | 78 | 3.7 s | About 7 s late |
| `800b41f`, with another machine thinned out | 2,663, and 194,452 votes were never answered | 1.3 s | 20.9 s late |

We first blamed spill, since the first lost votes were tapped just as it began. Next we blamed [stalled lines](calls.md), which did hide their votes from the close and no longer do. But in the second run no line stalled near the lost votes.

Each time, the examples in the report were on the one machine whose four edges had their viewers across the network. Its link resent some 10,000 to 30,000 packets a second from the burst on. The generator
plays from afar any machine that it expects a fault to take, and our script had cut the wrong one down to one edge. Cutting down the right one for the third run only moved that choice to another.
So probably no edge ever read those votes, but we did not show it, and no run had every link free. In the third run that machine was still resending 9,000 packets a second over a minute later, which is a jam that outlasts its cause.

Rehearsals at 0.13 on 8 machines told little, since they filled the machines: 0.3.0 lost 40,820 timely votes there, and the window without calls 78,467 and 10,171.

## In short

With release 0.3.0, unless a row says otherwise.

| Scenario | Machines | Viewers | Tap to display | Vote answer | What failed |
|---|---|---|---|---|---|
| `peak.toml` | 256 | 8 million | 0.815 s | 0.268 s | That answer, and 1,566 checks of slow viewers |
| `peak-machines.toml` | 256 | 8 million | 1.03 s | 43.8 s | The finale jammed, and timely votes missed their close |
| `blackout.toml`, across the network | 48 | 192,000 | 0.88 s | 0.52 s | A close 0.47 s too late, and `bitrate` once |
| `top-battle-machines.toml` with a lag of 1 s: three runs of builds shortly before 0.4.0 | 62 | 1.1 million | 0.83 s at best | 1.3 to 22 s | 78 to 13,711 timely votes of 30 million missed the close, and thousands of taps were late. One machine's link was full each time. A fourth run, without spill, lost no vote |
