# A few robbed machines must not sink the fleet

## The problem

A [quarter of the peak](whole-peak.md#a-quarter-of-the-peak-with-the-numbered-roster) collapsed with no fault, when 20 of its 62 machines lost 1.8 to 4.4 of their 8 cores to other tenants. The records show four steps.

1. A robbed machine's edges handed viewers to their neighbours. Each edge there was about half busy, and so offered room for four fifths more. But six such edges, two mixers and the tunnel left their machine little more than one core.
2. The takers grew to 45,000 viewers and more, where the mean was 30,000. One got 12,800 dials in a second, had no idle core left, and handed 10,600 viewers on itself. The fleet made 25,000 moves a second, and 1.07 million in all.
3. Each move took a viewer further from its battle's other viewers. With 9% fewer viewers, a machine had 22% more renditions at its edges, 64% more links, twice the packets and 1.1 more busy cores.
4. Stage members on the full machines missed their periods, up to 650 a second, also where no core was stolen. That darkened battles on all machines: a third of the pictures were gone by 25 s.

A dark battle costs more than a live one. With one of two stage cells paused, 8,000 viewers got 40% fewer pictures, and their edges used 0.73 cores in place of 0.52. So the fleet stayed down.

## The rules

- **An edge has no more room than its machine.** It posts the higher of its own load and the share of the machine's cores that is taken, stolen time included. Niced work gives way, and does not count. It needs no new threshold, since takers are chosen by those posts.
- **Members of cells go first.** They need a fifth of a core, and all their battles wait for them. They raise their priority where the system allows it, as the package's unit does.
  Lowering the edges' priority would need no privilege, but would put them behind a proxy on the same machine, and would count their time as niced.

## What each gained

`bench/run machines --machines 8 --cores 4 --edges 3 --mixers 1 --robbed 3 scenarios/peak.toml --scale 0.019 --segment-ms 500 --overload` has 152,000 viewers. Three machines lose half of each core.
Each row is one run on 32 quiet cores, with the kernel's grouping by session turned off.

| Rules | `gapless` broken | A vote's answer, p99 | Final, p99 | Verdict |
|---|---|---|---|---|
| Neither | 259 | 0.42 s | 1.5 s | Failed |
| The machine's room | 0 | 0.19 s | 6.4 s, untraced | Failed |
| Cells first | 7 | 0.19 s | 1.3 s | Failed |
| Both | 0 | 0.19 s | 1.2 s | Passed |

At 0.015 it passed with neither and with both. **The rehearsal does not collapse,** so it shows little. It has no tunnels and one stage cell, all its machines are neighbours, and a kernel can move work away from a thief that it sees.

On 64 machines that lost as many cores as before, [the next run](whole-peak.md#the-quarter-again) kept all its viewers. It had other changes too.

## Not built

A stream that is late pings its upstream up to 33 times a second, for however long that lasts. In the collapse that made 4,200 of a machine's 36,000 packets a second, and acknowledgements for them. Its looks are about a tenth of a dark edge's CPU.
A race could rest for a tenth of its age. That would cheapen the collapse, and would not prevent it.
