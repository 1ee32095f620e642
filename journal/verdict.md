# The verdict of a fleet run

## The problem

The first machine took every part's record, merged them on one thread and judged them. For a quarter of the peak on 64 machines that took 22 s. After a collapse it had merged for 48 s and only begun to judge when the run's time ended,
so there was no verdict. It printed nothing meanwhile. At 256 machines the work is four times that, and an idle minute costs 34 core-hours.

## The options

Most checks need everything that any machine saw of one battle, and nothing of another.

| Option | |
|---|---|
| Merge each machine's parts first, and judge on the first machine | It saves at most the six parts' overlap. The rest still grows with the fleet |
| Judge each machine's records by themselves | It misses two copies that differ, a final that lacks another machine's vote, and a bar that falls between two machines |
| Judge each battle on its home, with the parcels passed on by the first machine | It needs no new connections. But 256 machines send 1.8 GB, or 3.4 GB after a collapse, in and out of one link of 2 Gbit/s: 14 and 27 s by reckoning |
| **The same, with parcels sent straight to the home** | The busiest link takes 170 MB |

Three things are not by battle:

- **Pleas** need only the faults, so each machine hears its own. They are most of a collapse's violations. Only the counts of a blackout's stragglers go to the first machine.
- **Outages** are few, and all machines get them all.
- **Ignored dials** belong to an edge, and bear on every battle that used it. They were kept one by one, and a collapse has 70 for each viewer. Dials within 0.1 s of each other are now one span, which the edge's machine puts together and all get.

Our first way of cutting such a span at a battle's zero made it shorter, to be safe. But a shorter spell can come apart from one that it overlapped, and each spell earns 5 s. So the span keeps its reach, and only what it earns loses 0.1 s.

## The result

`bench/run verdict`, with made-up records of full size and 250 ms segments, on four cores of a machine that was compiling. One run each. The path is the slowest machine's time in each step, without the network.

| Machines | Viewers | Path, healthy | After a collapse | A machine sends, MB | The top battle's judge gets | The first machine gets |
|---|---|---|---|---|---|---|
| 16 | 0.5 million | 1.8 s | 4.3 s | 8 and 15 | 14 and 23 | 0.5 and 1.1 |
| 64 | 2 million | 1.7 s | 5.4 s | 8 and 14 | 43 and 55 | 2.2 and 4.4 |
| 256 | 8 million | 3.7 s | 11.2 s | 7 and 13 | 148 and 169 | 8.7 and 18 |

Only the top battle's judge has more to do in a larger fleet. With its parcels merged on one thread, 256 machines took 5.3 and 19.4 s, of which that merge was 3.7 and 13.0. On four it is 1.7 and 5.5.

Real runs in namespaces, with 3,000 viewers and all machines on the same four cores, from the parts' end to the last judgement:

| Machines | 8 | 32 | 96 |
|---|---|---|---|
| Seconds | 0.08 | 0.36 | 1.5 |

Eight such machines that collapsed under 20,000 viewers took 0.2 s. No rented machine has run this yet.

## That nothing got weaker

- Each report in `report_test.cpp` is made by two jurors and by one, and the two must be equal. `AcrossMachines` plants violations of `identical`, `votes` and both bar promises that neither machine's record shows by itself.
- A rehearsal with faults on five namespaces leaves its records, and one juror must come to the same promises, excuses, taps and waits from them.

Two things can differ. A report's examples are other ones. And a wrong copy that several parts of one machine got counts once, where it counted for each part.

## What is left

Viewers who get no final are waited for until 10 s after the last moment at which one could come, and open votes until 25 s, as the measures demand. For `peak-machines.toml` that is 91 and 106 s after time 0.
A machine that is lost takes its viewers' votes with it, so such a run has a report of its breakdown and no verdict.
