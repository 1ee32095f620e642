# Short mixers left half of a large audience a rung down, and a lone viewer two rungs up

- **Found by** the simulator: the test of small audiences failed on 6 of 45 seeds.
- **Showed:** 50 of a battle's 100 viewers stayed below the top rung. Or one viewer of a battle of two kept it, while its equals were two rungs lower.
- **Cause:** a refused larger size made others give way only if none of the battle's layouts had that rung. And the cost for each viewer counted one viewer too many, which favoured a battle that was split over two mixers.
- **Fix:** a mixer remembers such a refusal for 10 s, makes room and keeps it. Costs are divided by the real audience, and a battle that is two rungs ahead gives one up. None of 90 seeds fails.
- **Test:** `SharingTwoMixers`, whose seeds 10 and 15 failed without it. Other changes may reshuffle them.
- **Cost:** none measured.
