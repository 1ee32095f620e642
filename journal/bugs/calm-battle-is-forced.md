# Calm battles were `forced` more often than in 0.8.0

- **Found by** a model-made test of regions, and by `RandomCloses`.
- **Showed:** 59 of 600 battles with no fault were a minute late and `forced`, against 38.
- **Cause:** with a ping every 9 s, voters who went one by one could all have gone at once.
- **Fix:** in the last minute, an edge pings a crowd of up to 32 after 2 s of quiet. The wait groups voters more widely, which wins back the votes that the vaguer times had saved by chance. [Visits](../visits.md#quicker-pings) has the figures.
- **Test:** `CalmCloses.AreNotForcedByQuietVotersWhoGoOneByOne`.
- **Cost:** such a voter answers a Probe every 2 s for a minute, unless it sends something anyway.
- **A second cause:** once all others had left, the last few silent voters passed for a tiny audience in an outage, since their edge heard nobody and no host was on air. Four later goodbyes now refute those signs (`VotersWhoVanishOneByOne.DoNotHoldTheCloseIfTheRestLeaveAtZero`).
- **The wider groups** at first applied to every battle. A model-made test then forced a close with 4 of 44 voters who vanished 19 s before zero, when the rest left at zero. They now apply to at most 32 names, where that can still happen (`AnEarlyMinority.*`).
  Narrower groups there would lose four votes in the twin history, whose packets are the same (`AnEarlyMinority.OfASmallBattleIsAwaitedIfItIsCutOff`).
- **What stays:** [voters who vanish together](../visits.md#what-no-rule-can-tell-apart), or with no goodbyes among them.
