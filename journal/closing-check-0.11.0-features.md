# The closing check of 0.11.0: features in combination

This check is model-made, by a model that had written none of the product. It began on ab1f702e, and played all its cases again on 6faad937, where all held. It used real processes, ffmpeg, nginx and Chromium on four cores of a busy machine.

**No vote or gift was lost or doubled, no result was wrong, and no node crashed. Three bugs put a barred host's sound on air, and one left a host unheard in the call.** The checker fixed all four itself, so nobody else has checked those fixes.

## The method

Each sender had a colour and a tone of its own, and another pair for the time in which it must not be seen or heard. Viewers' segments, recordings, HLS and what the call's pages played were searched for that pair.
A ledger of all verdicts was compared with each result, its list of gifts, its last pictures and its webhook.

## What was tried

| Case | Seen |
|---|---|
| A spare encoder connects during a muting or blanking, and a rematch follows. By RTMP and SRT, with the first encoder killed early or late, and the spare stalled | Private sound in the rematch in 3 of 11 plays, and a spare was disconnected for no reason. None in 8 plays after the fixes |
| `duelcast host --listen`, and a pipe, with a sender that stalls for 1.5 to 4 s across a lifting and across a break | 1.4 s of a muting on air. Nothing after the fix |
| Two teams by browser, RTMP, SRT and WHIP, with passed feeds, the call, stills, a recording, HLS and a rematch. Twelve bars, stalls, a change of device and back, and killed stage, mixer and ingest nodes | The WHIP host was in the wrong battle's call in at least 2 plays of 5. Nothing after the fix |
| A host who is created blanked, her own mute across a reload, unseating, a guest in a removed host's seat, *Take me off air*. Two sizes of HLS through the manual's nginx cache, in ffmpeg and Chromium | Nothing private. 2 s after a take-down the cache gave only 410 |
| Six rooms play matches behind the nginx recipe: teams, lobbies, ties and overtime, added time, guests, removals, forfeits, take-downs, bans, limits, and voters on sockets and HTTP. Gifts are repeated and withdrawn in a race, and signed off. Machines of a joinable fleet join, drain, leave and die, also those with members or ingest | In the last two plays, 66 results with 5,835 votes and 2,730 gifts were `exact` and agreed with the ledger. Nine earlier plays differed only as told below |
| A phone in Arabic taps through ties, overtime and rematches, while it reloads, renews its token, and loses its network and its edge | Each of 2,431 taps that the page took counted once |
| `variants` on a fleet file, a list of machines, a scenario, a file of words and a battle's JSON: 154 files | No misreading. Each refusal named its cause |
| About 85 bad command lines | Five small bugs |

## The checker's own fixes

Each of the first four has a test that failed before it.

| Bug | Commit | Story |
|---|---|---|
| `duelcast host` aired a muting after its sender's stall | fb9580fa | [Lifted bars](lifted-bars.md#three-holes-that-the-closing-check-found) |
| A spare encoder aired a barred host in the rematch, and kept that seat | 8112b0fb | The same |
| The skip of a backlog aired about 45 ms of a muting | 8112b0fb | The same |
| A WHIP host was unheard while a rematch waited | e2460e9c | [The hosts' call](hosts-call.md#whip) |
| `--listen` took port 99999, and waited for a sender before it read the battle's ID. `--viewers nan` gave a plan. A bad `--layout` exited 1, and `--points 0` printed a range of 300 digits | 08c0b408 | |

## Alarms that were no bugs

- **One unheard voter after each machine's death.** A battle states one if a lost edge served its voters over HTTP. The manual did not say so, and now does.
- **A point more than the ledger, and once no overtime for that.** A viewer was banned with a vote open. The client then says `retry`, and the vote had counted.
- **A tap less than the ledger,** in 3 plays of 6. Six more plays noted each tap that the page did not take, and all six such taps came while it still showed 0:01. By the code, that lasts from zero until the page's next frame.
- **English on an Arabic page.** The check read words that were hidden, or not yet drawn.
- **A WHIP feed that died at once.** It ran inside a hosts' page, which was loaded anew under it.

## What was not tried

OBS, real phones, TLS, regions, and a fleet that is not finalized. Usage was only read for plausibility.
`pages/hosts-talk.mjs` once found no node with both callers, while four cases shared four cores. It then held three times before the fixes and three times after them.

## On the release's code

Ten of the repeat's eleven cases held on 93eb64f1. In the other, about 0.1 s of a blanked browser's sound reached the rematch, and four more plays of it held.
That [was fixed](lifted-bars.md#three-holes-that-the-closing-check-found) afterwards, and nobody else has checked the fix.
