# Busy mixers stayed full after a hiccup

- **Found by** the simulator, with 250 ms segments and event loops that are 60% busy.
- **Showed:** after an outage of 1 s the mixers stayed full for over 10 s, and their viewers got bridges.
- **Causes,** from a count of each mixer's messages:
  1. A mixer gave up pushing a picture at an age of 1.05 s, and said so. Its subscriber fetches any that is under 1.5 s old. So a mixer that was between the two paid three messages for each picture, which kept it there.
  2. It offered every late rendition to others, with each segment. On a full loop all are late.
  3. Each bridge of a gap was fetched in a message of its own.
  4. A thread got its next batch only once the loop had heard of the last, which on a full loop took most of a second.
- **Fix:** both sides go by 1.5 s. A mixer with a full loop offers a rendition every 1.5 s. Neighbouring indexes share one fetch. A full loop hands each thread up to 20 ms of work ahead.
- **Tests:** `BusyMixers.HealAfterAnOutageOfASecondWithShortSegments`, and `Hiccups.Heal/mixer_cpu_and_mixer_loses_stage_for_1s` at 250 ms.
- **Cost:** a byte in Fetch, from format 10 on. If a mixer drops pictures, its edges can learn of that a period later. At a full loop, an urgent job can wait behind those 20 ms and one more job.

The seconds until no mixer was over 85% busy any more:

| Change | In 8 reshuffles | The worst of 30 |
|---|---|---|
| None | 17, 5, 8, 7, 11, 15, 12, 9 | |
| The first alone | 10, 4, 5, 5, 7, 9, 9, 8 | |
| The third alone | 13, 4, 6, 6, 9, 12, 10, 6 | |
| The first two | 8, 4, 6, 5, 7, 8, 8, 7 | 16 |
| The first three | 7, 4, 4, 4, 6, 7, 7, 6 | 10 |
| Those, and a bridge stream's head only once a second. Left out, as a dead upstream would be noticed later | 7, 3, 4, 4, 6, 6, 5, 5 | |
| Alone: larger batches, and no wait for the one before | 15, 5, 7, 8, 8, 17, 15, 12 | |
| Alone: the wait for a busy loop does not count as slow mixing | 18, 5, 8, 7, 11, 15, 12, 9 | |
| Alone: a race does not insist on a busy mixer. The refused tries had looked like waste, but they even out the load | over 24, 11, 15, 18, 17, 16, 18, 14 | |

The first three were not enough. After other changes to the streams, 12 reshuffles took 5, 7, 11, 4, 15, 4, 9, 5, 7, 5, 8 and 6 s. Of 10 others, one did not heal, and in two some viewers got a bridge 8 s after the hiccup.
With the fourth, the 12 took 5, 6, 8, 4, 9, 4, 7, 5, 6, 4, 8 and 5 s, and the 10 healed and kept every promise.
