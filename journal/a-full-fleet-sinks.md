# A full fleet sinks

## The problem

A model-made study offered 248 machines of two cores 1.6 million viewers. They had carried 1.1 million, and fell to 0.55 million with every core busy. No simulated fleet had done that, since packets cost nothing there.
Two earlier designs for overload passed on one machine and failed on 64. So before any cure, the simulator has to sink: `AFullFleet.KeepsCarryingWhatItCan` is expected to fail.

## The model

`tests/sim/full_fleet.h` plays the study's scenario: skewed battles and layouts, taps, votes, viewers who come and go, and timed closes from time 0 on. Each machine has an edge, a relay, a mixer and a stage member.
They share `SimCores` with the kernel's work on packets between machines, and with a thief who takes 22% in spells. Clients' packets are on loopback, as they were.

| Work | Of a whole machine | Chosen so that |
|---|---|---|
| A message to or from a client | 250 µs | A machine carries about 450 viewers, which is a tenth of the real ones and over `Overload::kFewRuns` |
| A packet between machines, at each end | 100 µs | Packets take a third of a calm machine's work, and nearly half of a sunk one's |
| A message between nodes, at each end | 40 µs | The other roles take the rest |

The costs are constants, so a cure that saves packets shows as a gain.

## Beside the study

Each column is one run, for the mean machine. The simulator leaves out acknowledgements.

| | 248 real, calm | Sunk | 15 simulated, full | Sunk | 50, sunk |
|---|---|---|---|---|---|
| Viewers offered | 2,900 | 6,450 | 450 | 850 | 850 |
| Live in the best 10 s | 2,900 | 4,260 | 452 | 356 | 301 |
| In the last | 2,900 | 2,230 | 452 | 294 | 207 |
| **The last, over the most that these machines have carried** | | **0.52** | | **0.65** | **0.46,** by the 452 of 15 machines |
| Busy, of the cores that are not stolen | 56% | 97% | 84% | 100% | 100% |
| Of that work, for packets | About 40% | 47% | 36% | 42% | 44% |
| Packets a second for each live viewer | 0.95 | 4.7 | 2.6 | 5.7 | 8.3 |
| A relay's links | 46 | 278 | 27 | 45 | 82 |
| Its renditions for each live viewer | 0.12 | 0.53 | 0.47 | 0.87 | 1.10 |

As on the real machines, packets keep growing after the pictures have begun to fall, edges end runs again and again, and that frees no core. As there, the larger offer also has more battles. No picture was over 3 s old.

50 machines fell in every 10 s from time 10 on. 15 follow their thieves more, and had 249 to 350 live from 20 s on. So the test takes the last 30 s, and compares them with the 450 that the same machines carry beside the same thieves.

| 15 machines: live over the last 30 s | One seed | Another |
|---|---|---|
| 450 offered | 452 | 451 |
| 520 | 417 | |
| 850 | 306 | 346 |
| 850, and clients keep to their named edges | 285 | 362 |

So a sixth more than fits already costs viewers who had fitted. Keeping clients near gains nothing here, where the real fleet kept 1.66 times as many: that needs far more machines.

## Three rules, tried roughly

Each was a switch of a few lines, and none was kept. 15 machines were offered 850 viewers each, and the test asks for 405.

| Live over the last 30 s | One seed | Another |
|---|---|---|
| No rule, on a later commit than above | 299 | 288 |
| An edge seats nobody while its machine is over 85% busy | 335 | 341 |
| The same at 95% | 296 | 372 |
| Subscriptions and their refusals go as notices, with other packets | 367 | 307 |
| An edge seats nobody for 30 s after it has ended a run | 370 | 282 |
| All three, at 85% | 315 | 315 |

No rule is a cure, and the three do not add up. Runs without a rule have given 288 to 346, so two seeds prove no gain: take ten.

## What failed

- **A share of the cores that was fixed when each piece of work began.** The kernel then got an eighth while the edge was sending, and all edges called themselves jammed at 64% of their cores. The kernel now goes first, and shares follow the last 0.1 s.
- **Steady theft, and viewers who stay.** 25 machines then carried 540 of 600 each for a minute, at 97% of their cores. A fleet that is merely full does not sink: something has to keep moving its viewers and its work.
- **Three times the battles.** Hosts and cells then fill the machines by themselves, and no picture is left. That is another shortage than the study's.

## What it lacks

- Strays are 2 to 14% of the seated, since a small fleet has few far edges. The real fleet's links grew sixfold, and these threefold at most.
- A machine has 4 battles where the real ones had 32, so closes that wait and call are few.
- An edge reads its links and its clients in one queue, and pays for a dial at once, where the server lets handshakes wait. Doors have their real floors, which are ten times too wide for these crowds.
