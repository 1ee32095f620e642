# Sharing short mixers

## The problem

Mixers took renditions in the order of arrival. One HTTP connection that fetched random H.264 layouts, or 36 viewers on 36 layouts, filled four mixers, and other
battles had their joins and taps refused. Every automatic viewer climbed to its top rung whatever that cost, and was refused where a lower one fitted. The docs' sample
fleet was planned for synthetic frames, and its load read 0.5 while it refused nearly everything.

## A battle's share

| Option | Outcome |
|---|---|
| First come, first served | What there was. With the rule below taken out, the test with 36 viewers never seats another battle's first viewer, and the one with HTTP fetches refuses other battles' taps |
| Shares in proportion to the audiences present | Not built. The battles that suffered had no viewer yet, so a lone battle would still take everything |
| Taking room back from a battle that is over its share | Not built for fixed sizes, since that ends running views |
| A battle may hold sqrt(1 + viewers) times the room that is left | Chosen. It needs no knowledge of other battles, busy ones get shares in that proportion, and some room always stays |

The price falls on a small battle that is alone: 13 viewers now get three renditions of 19% each from a mixer, where they got four. The square root is a
guess at how layouts grow with an audience, and no other weight was tried. The room that stays is about a quarter of a mixer. On one thread, that is less than a new
battle of four 720p hosts needs at rung 2, which is why the planner gives H.264 mixers up to eight threads.

## Automatic sizes

Each mixer limits the rung of each of its battles, and every segment carries that limit down the tree. A mixer could have computed the best limits afresh from what
viewers wish for. But it cannot see other mixers' room, and a battle fills one mixer before it spills, so that would shrink pictures with mixers to spare. A mixer
therefore acts only when a rendition insists, which it does after it has found no room to spare anywhere.

The hosts' limit goes through the stage, because only there do all of a battle's mixers meet. The leader hears only the mixers that follow it, so while one takes its
cuts from another member, its viewers may get an enlarged picture.

## What went wrong

- **A large audience stayed behind small ones.** Nobody was over its share, so nobody made room for its next rung. A waiting battle now has others lowered if they cost
  over four times as much for each viewer. This still fails where one rendition takes over a tenth of a mixer: the room is refilled before there is enough.
- **Decoding was counted twice**, in the estimate and again as a slowdown, and a mixer's threads all waited for the same host's chunk. Two mixers of four threads reported 0.68
  with a third of their CPU in use. Jobs are now charged with the decoding, and threads share it by seat.
- **Shrinking needed room.** With 12 battles on two mixers, one run sent 9% bridges, and another refused four joins or taps in its first seconds. A move down
  is now always admitted where the larger size is mixed, a rendition at rest no longer counts, and hosts are told before the last viewer has moved. Neither has recurred, but later runs had three mixers.
- **Not solved: a lone bridge.** Two runs with automatic sizes, one of them after these fixes, each sent one bridge that the checks could not explain. No timed viewer
  stalled in either, which points to one of the scenario's slow readers, whose size was moved while its link had a backlog. That is a guess.
- **Not solved: a crowd below the top rung.** Where one rendition takes a sixth of a mixer, the small battles beside a crowd fill 0.42 to 0.5 of it at their lowest rung, and a larger size may fill it only to 0.7. The other mixer's battles could still shrink.
  We let the crowd ask there, and that mixer keep room for it. It still failed on 20 of 30 seeds, and on 19 when its own mixer kept room too. A rendition that is only being asked for counts one to four viewers, so the other mixer cannot tell that it is a crowd's.
  The edges would have to say how many wait, or small battles would have to move.

## Figures

The machine had 32 cores and was shared, at a load average of 10 to 40. Admission goes by the wall time of jobs, so noise can move the counts of battles.

| `bench/run sharing`, on three mixers of four threads | First run | Second run |
|---|---|---|
| Most battles with fixed sizes | 2 (3 had 15 refusals) | 3 (4 had 30) |
| Most battles with automatic sizes | 14 (15 had 123) | 11 (12 had no refusal, but that bridge) |
| `shared_sizes_ratio` | 7 | 3.7 |
| Mixer CPU for each battle, in cores, fixed and automatic, with the 12 s in which viewers arrive | 1.92 and 0.56 | 2.34 and 0.70 |
| Share of the bitrate asked for, with automatic sizes | 0.29 | 0.34 |

Three fixed battles are right at the limit, so whole battles are a coarse measure, and 14 over 3 gives 4.7. The ratio of CPU, which noise moves less, was 3.4 and 3.3. It is lower
because automatic sizes grow into whatever room there is. The reserve that the share rule keeps also applies to the fixed side, which flatters the ratio by an unmeasured amount.

The first version of the benchmark gave battle k of n the audience of the peak's rank k/n, the smallest of its group. That favours the side with fewer battles, whose mean audience was
half the other's. On two mixers, and before the last fix above, it carried 3 battles with fixed sizes, and 8 but not 12 with automatic ones. It now takes the middle of each group.

## The segment that a tap wasted

A viewer who was alone on a layout had the old one mixed until the new one was in hand. Now the old one rests once a mixer has accepted the new, and is fetched only if that
is 120 ms late. In the simulator, 36 taps wasted 36 segments before and waste under 18 now. `mixed_per_watched`, a count, was 1.055 and 1.039 with a tap every 3 s. What is left are taps that come after the
old segment was made and before it is sent. Sending that one would save the work, but put the switch off by a segment.
