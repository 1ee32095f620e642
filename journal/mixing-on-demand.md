# Mixing on demand

## The problem

A six-host battle has 296 layouts. In `explosion.toml` a top-rung layout takes a tenth of a core, so one battle with 140 viewers
needs several mixers, and all its segments fall due at the same moment. Counted over one run of each size:

| Design | Segments mixed, 400 viewers in 10 battles | 40,000 viewers in 133 battles |
|---|---|---|
| Every layout | 355,200 | 4,724,160 |
| One mix for each viewer | 50,360 | 5,035,230 |
| Only what is watched | 30,118 | 1,150,212 |

Both rivals were counted and not built. Mixing on demand brings two questions: which mixer takes a rendition, with no master to
ask, and when a subscriber should give up on one.

## Admission

Each mixer judges itself, from the codec's estimates and how much longer its recent jobs took. A subscriber walks up to 14
mixers: the battle's two, and then an order that differs by layout. In the first walk a mixer accepts up to 60% of its threads,
and a battle's burst up to 120 ms, because a viewer who switches from the start of a burst to its end spends that much of a 300 ms
buffer. If none has such room, a second walk insists, up to 80% for a switch, 85% for a join and 95% for a running view.

A mixer that already makes the rendition always accepts, so subscribers that walk the same order meet at one mixer. They miss each
other only if an earlier mixer has found room in between. That was not measured by itself, but all waste together is under 4%. A battle that is
eight edges wide has one subscriber for each rendition anyway (below).

## What went wrong

**A busy mixer looked dead.** A subscriber left its upstream when a segment was 120 ms late and that node had sent nothing for
100 ms. A mixer in the middle of a burst is just as silent. On a contended machine, 300 renditions made 414 moves in a minute,
each with a walk, a cold start and a move back two seconds later, and mixers held up to 393 renditions for 330 on the edges. The
extra work came when there was least time for it: at load average 110 the large run collapsed, with 1.83 segments mixed for each
one watched. Link heartbeats are too slow to tell the two apart within 120 ms, and faster ones would cost every link all the time.
Now a subscriber pings after 60 ms of lateness, and the mixer's loop answers while its threads mix. Nothing is sent while
segments are on time. [A second upstream](second-upstream.md) has since replaced that rule.

**Full mixers were asked again and again.** Each refused rendition walked every mixer twice, every 300 ms, and one run counted
175,000 declines in 40 s. A decline now says whether insisting would help, so the second walk skips those that are really full. A
refusal is remembered for half as long as the mixers have been full, up to 2 s. Remembering that a *mixer* is full would save
more, but it may be the very one that makes the wanted rendition.

**A storm's requests grew by 7% with ten times the viewers.** A battle's first two edges subscribed at the mixer beside the
relays, so 296 layouts cost up to three requests each, and a small audience did not reach them all on those two edges. That
shortcut only pays for a battle that few edges carry. From a width of eight, which an edge already estimates to direct new viewers,
all edges use relays. The two storms of `bench/run storm` went from 929 requests to 295.

**An unread rendition lingered for three quarters of a period**, counted from its last segment's arrival. After a burst, that was
past the next cut. It is now half.

## Wrong guesses

The first runs of `explosion.toml` refused 7 of 475 storm taps and stalled 1.6% of the time, which looked like a fault of
placement. They had shared the machine at load average 100. On 32 idle cores nearly the same code passed with no refusal and no stall.

## What is left

With 400 viewers, 1.035 segments are mixed for each one watched, against 1.041 before these changes and a goal of 1.03.
A viewer who was alone on a layout wasted one segment with each switch. [Sharing short mixers](fair-mixing.md) has since cut that, and changed admission.
