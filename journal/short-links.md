# A floor for a link that is too small

## The problem

An edge ended runs only when its loop was late. A link that is too small leaves the loop on time, so [nobody stayed live](shortage-bench.md#too-few-packets-or-bytes).
We counted one edge's packets by kind, with 1,500 thin viewers who need 6,000 a second behind a limit of 4,000. Within 3 s, Holds, bridges and answers to dials were half of what it offered. After 15 s they were 95% of 19,000, and pictures were down to 2%.

## The rule

It is the CPU's rule: the most junior runs bear the lack, and end if it lasts. `LinkSeats` measures, and `level_of` has two more levels for it.
A link has no clock to read, and a faulty provider loses packets just as a full link does. So the measure is a trial.

1. A quarter of the packets are resent, and a tenth of the pictures is missing. The junior runs *rest*: they get only Holds.
2. If the others' losses do not fall within 3 s, all are served again, and the next trial waits ever longer.
3. If they fall, the seats grow again by 30% a second. A shortage that is over ends here, with no run ended.
4. If the losses come back with the seats, 3 s or more after they began, the limit is proven, and the runs beyond it end.
5. Admission takes no more than the seats, which now grow by 3% a second, and twice as fast every 4 s. Each overshoot ends the newest tenth or more.

## What each step gained

Each row is one run of `bench/run shortage`'s scenario, with 3,000 viewers on two edges that may send 4,000 packets a second each, beside other work. About 1,100 pass the service bar there.

| Step | Live from 10 to 30 s | Stalls, % |
|---|---|---|
| Before | 0 and 9 | 38 and 49 |
| One trial after 3 s, which ends runs if it helps. By then the overhead filled the link, so it never did | 0 | 52 |
| The trial begins at once, and the relapse is the proof | 248 | 31 |
| The bridges with which a run comes back share a write | 749 | 6.4 |
| Proven seats grow by 3% a second in place of 1% | 947, beside 334 | 4.1, beside 12.6 |

## What failed

- **Counting a late segment like a lost one.** That would see a long queue too. But in a lag of 400 ms the served runs learn the new round trip, so the trial seemed to help, and those who came back seemed a relapse. Runs were ended. Only resends count now.
- **Counting the segments that had any resend.** A finale has more packets for each segment, so a provider that dropped 20% of all packets looked like a limit, and 178 runs were ended.
- **Counting resends of segments that followed another.** Those include the earlier one's, and fall by themselves after a cut. With 40% dropped, 1,459 runs were ended. Now none is, at 20% or 40%.
- **Counting segments from before a blackout,** whose fate is read only after it. A trial then kept 7% of the viewers waiting for 3 s more.
- **Seats that grew twice as fast every 0.5 s.** They overshot twofold before the losses showed.
- **Forgetting the limit once all were served.** A policer of bytes lets a second's worth pass, so the losses came only after that, every 4 s, and no run was ever ended.
- **The level `swamped` for it.** Its deep pacer leaves no room for a queue's jitter, and broke the bitrate cap.

## What it costs

A trial that fails takes the pictures of most viewers for 3 s. That happens after 10, 20, 40 s and so on while a provider drops over a quarter of the packets, when hardly anybody is live anyway.

## The benchmark

`bench/run shortage packets` passes with 1,200 viewers and fails with 1,440, and `bytes` with 2,400 and 2,880. Each cell is one run, three to five at a time on six cores of a busy host. No vote was lost.

| Offered | 1.25 | 1.5 | 2 | 4 |
|---|---|---|---|---|
| Packets: `live_share`, by a crowd | 0.37 | 0.83 | 0.78 | 0.58 |
| By a loss | 0.39 | 0.51 | 0.78 | **0** |
| `recovery_s` | 0 | 3 | 3 | 12 |
| Dials, the worse of both | 0.76 | 0.08 | 0.10 | 0.70 |
| Bytes: `live_share`, by a crowd | 0.18 | 0.43 | 0.55 | 0.61 |
| By a loss | 0.19 | 0.42 | 0.49 | **0.06** |
| `recovery_s` | 3 | 8 | 8 | 14 |
| Dials, the worse of both | 0.15 | 0.02 | 0.01 | 0.20 |

**So there is a floor up to twice the capacity, but the aim of 0.85 is missed everywhere.**

## What is left

- At 1.25 times, the link is short only in the finale. A policer gives no warning, so most viewers stall once before any run rests.
- At four times, the Holds of those who rest fill the link by themselves.
- Behind a queue of 1 s, or when the links between nodes lose packets too, the edge gets few segments and has too few to judge by. It then still collapses, and the bitrate cap can break by a few bytes, as before.
- Three edges behind one limit of 7,000 packets kept 465 and 585 of 3,000 live. Full bitrates were played [only later](bugs/narrow-link-is-missed-at-real-bitrates.md).
