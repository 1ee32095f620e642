# The closing check of 0.9.0

This check is model-made, by a model that wrote none of the product. It ran on four cores, often with two jobs at once, so it judges answers well and times only roughly.

**No record shows a lost or doubled vote that was acknowledged, a wrong final or winner, or an `unheard_voters` that is too low.** The 55 records hold 3,419 battles, 3.6 million votes and 805 faults.
Using the product found two bugs, and both are fixed:

| Found | Cause | After the fix |
|---|---|---|
| The host's page of 0.4.0 went off the air for good after about 3 s: in 4 runs of 4 at 12 frames a second, and in none of 3 against 0.8.0 | Edges now ask for smaller pictures as a matter of course, which met [that page's old bug](bugs/resized-camera-refused.md) | All its chunks are taken |
| A card cut the last digits off a score of ten or more | The number was shortened like a name | It shrinks |

## The promises, and what judged them

| Promise | Judged by |
|---|---|
| An acknowledged vote counts once, a `closed` one never, and a final and its winners never change | [The checker](../tests/checker/README.md), vote by vote. It resends all after the final, and compares the gift list and the webhook |
| A timely vote is in the final, or its voter is unheard | The same. It also demands more than is promised: that the vote is in an `exact` final, unless the viewer's own link was out |
| `bar_monotonic`, `bar_fresh`, `gapless`, `switch`, `identical`, `bitrate`, back to live | The same, for each segment and tap. Its limits of time excuse most faults |
| No close is early, or over 65 s late | The same |
| Caps, teams, lobbies, overtime, forfeits, limits on free votes, bans, sign-offs | The same, in records with matches |
| A call that was given up undoes no later one | The same, also behind nginx and HAProxy |
| A region's trouble stays there | The same, in three regions |
| Old data opens whole, and old clients work | The fixtures, and each release's own clients |
| Recordings, HLS, ingest, TLS tickets, the package | [Use](#use) |

The checker's battles are synthetic, so chains and H.264 under faults rest on the auditor. Its case `upgrade` was not run.
So this check missed a break of `identical` that was found elsewhere: an H.264 bridge of a cut over 15 s old had other bars and colours. Commit `8b6cc6fc` fixed that, and wrote format 9's description and data anew. No record here exercises that fix.

## The records

`8f2755c8` has the final code. `acd2cdbe` lacks only comments and that fix.

| Commit | Case | Seed | Variables | Finals | Votes | Faults | Broken |
|---|---|---|---|---|---|---|---|
| `c78b154c` | `matches` | 901 |  | 79 exact | 24,109 | 26 |  |
| `c78b154c` | `region-isolated` | 902 |  | 27 exact | 20,272 | 1 |  |
| `c78b154c` | `region-power` | 903 |  | 23 exact | 20,647 | 1 |  |
| `c78b154c` | `spill` | 904 | MATCHES=1 | 27 exact, 8 capped | 236,592 | 33 |  |
| `c78b154c` | `stalls` | 905 |  | 143 exact | 33,865 | 33 |  |
| `c78b154c` | `doors` | 906 |  | 154 exact | 26,466 | 8 |  |
| `c78b154c` | `stalls` | 907 | MATCHES=1 | 106 exact | 23,276 | 29 |  |
| `c78b154c` | `wide-cuts` | 908 |  | 46 exact | 36,639 | 3 |  |
| `c78b154c` | `wide-cuts` | 912 | blackouts only | 36 exact | 37,203 | 3 |  |
| `8c1c0a9a` | `wide-cuts` | 908 |  | 42 exact | 27,669 | 3 | a timely vote is in the final: 9 of 4233 |
| `8c1c0a9a` | `region-isolated` | 909 | MATCHES=1 OUTAGE_S=70 | 2 forced, 26 exact | 20,991 | 1 |  |
| `8c1c0a9a` | `region-power` | 910 | MATCHES=1 OUTAGE_S=70 | 28 exact, 1 forced | 27,930 | 1 |  |
| `8c1c0a9a` | `storm` | 911 | MATCHES=1 | 23 exact | 166,554 | 34 |  |
| `8c1c0a9a` | `wide-cuts` | 912 | blackouts only | 38 exact | 37,966 | 3 |  |
| `7703628b` | `hand-overs` | 913 |  | 102 exact | 18,859 | 34 |  |
| `7703628b` | `doors` | 914 |  | 172 exact | 41,676 | 8 | back to live in time: 12 of 52116 |
| `7703628b` | `doors` | 915 | MATCHES=1 | 120 exact | 32,758 | 9 | back to live in time: 19 of 58862 |
| `7703628b` | `cell-out` | 916 | MATCHES=1 | 73 exact | 57,045 | 3 | a new battle avoids a cell that is out: 218 of 13928 |
| `7703628b` | `hand-overs` | 917 |  | 114 exact | 22,029 | 36 |  |
| `7703628b` | `churn` | 918 |  | 175 exact | 156,605 | 38 |  |
| `7703628b` | `nginx` | 919 |  | 42 exact | 249,874 | 25 |  |
| `7703628b` | `region-nodes` | 920 | MATCHES=1 | 27 exact | 19,853 | 25 |  |
| `7703628b` | `held-calls` | 921 |  | 56 exact | 17,408 | 16 |  |
| `7703628b` | `calm` | 922 |  | 23 exact | 138,910 | 0 |  |
| `7703628b` | `matches` | 923 | CONTROL=1 | 98 exact | 31,887 | 0 | overtime only on a tie: 1 of 12 |
| `7703628b` | `small` | 924 | MATCHES=1 | 19 exact | 45,961 | 25 |  |
| `7703628b` | `no-tally` | 925 | MATCHES=1 | 5 forced, 9 exact | 23,328 | 1 | the countdown stands exactly after flag 8: 23 of 834 |
| `7703628b` | `phases` | 926 |  | 204 exact | 49,207 | 9 |  |
| `7703628b` | `tunnels` | 927 |  | 29 exact | 68,152 | 19 |  |
| `7703628b` | `growing` | 928 | MATCHES=1 | 37 exact | 258,860 | 30 |  |
| `49e5d060` | `region-isolated` | 930 | OUTAGE_S=3 full rungs | 21 exact | 21,065 | 1 |  |
| `49e5d060` | `region-isolated` | 934 | OUTAGE_S=3 full rungs SEGMENT_MS=250 | 20 exact | 17,992 | 1 |  |
| `db82b6db` | `region-isolated` | 930 | OUTAGE_S=3 full rungs | 21 exact | 18,932 | 1 | back to live in time: 2 of 6626 |
| `db82b6db` | `region-isolated` | 931 | OUTAGE_S=8 full rungs MATCHES=1 | 27 exact | 14,433 | 1 |  |
| `db82b6db` | `region-nodes` | 932 | full rungs | 35 exact | 30,577 | 27 |  |
| `db82b6db` | `region-power` | 933 | OUTAGE_S=5 full rungs | 24 exact | 21,359 | 1 |  |
| `db82b6db` | `region-isolated` | 934 | OUTAGE_S=3 full rungs SEGMENT_MS=250 | 21 exact | 19,087 | 1 |  |
| `db82b6db` | `haproxy` | 935 | MATCHES=1 | 37 exact | 254,622 | 20 |  |
| `db82b6db` | `full-link` | 936 |  | 8 exact | 90,687 | 2 |  |
| `db82b6db` | `proxy-cut` | 937 |  | 3 exact | 29,400 | 1 |  |
| `b6a8daa6` | `full-link` | 938 |  | 8 exact | 89,322 | 2 |  |
| `b6a8daa6` | `closes` | 939 |  | 50 exact | 66,759 | 7 |  |
| `acd2cdbe` | `region-isolated` | 950 | MATCHES=1 OUTAGE_S=20 | 25 exact | 17,405 | 1 |  |
| `acd2cdbe` | `stalls` | 951 |  | 147 exact | 38,417 | 33 |  |
| `acd2cdbe` | `doors` | 952 |  | 164 exact | 38,667 | 9 | back to live in time: 7 of 54206 |
| `acd2cdbe` | `spill` | 953 | MATCHES=1 | 30 exact | 199,732 | 38 |  |
| `acd2cdbe` | `churn` | 954 |  | 228 exact | 140,567 | 34 |  |
| `acd2cdbe` | `matches` | 955 |  | 85 exact | 31,572 | 29 |  |
| `acd2cdbe` | `region-power` | 956 | MATCHES=1 OUTAGE_S=20 | 21 exact | 18,878 | 1 |  |
| `acd2cdbe` | `hand-overs` | 957 |  | 109 exact | 22,620 | 37 |  |
| `acd2cdbe` | `storm` | 958 | MATCHES=1 | 32 exact | 172,012 | 35 |  |
| `acd2cdbe` | `held-calls` | 959 |  | 53 exact | 17,427 | 16 |  |
| `acd2cdbe` | `nginx` | 960 |  | 40 exact | 214,362 | 23 |  |
| `8f2755c8` | `matches` | 961 |  | 77 exact | 21,454 | 26 |  |
| `8f2755c8` | `region-power` | 962 | MATCHES=1 OUTAGE_S=20 | 19 exact | 9,681 | 1 |  |

| Seed | What the break was |
|---|---|
| 908 | Half of 20 machines were cut off. One viewer, who had no directions, tried cut-off edges for 11 s, and its 9 timely votes missed an `exact` final. The result counted it as unheard, so the promise held |
| 914, 915, 952 | Viewers whom full edges had refused came back up to about 6 s after there was room. The one that was traced was in the protocol's rest after `overloaded`, of up to 8 s |
| 916 | That case's limit of 1.5 s knows no lobby, in which gifts wait. Lobbies explain 293 of the 295 slow answers. Two were not traced |
| 923 | The checker's error: it left out a side that forfeited later, and so missed a true tie. Another model checked the correction |
| 925 | A countdown jumped over missed cuts after its 60 s were used up, as documented. A build was starving the nodes. The check was left as it is |
| 930 | After an isolation of 3 s, two viewers were live 0.25 s too late. The slowest viewer took 3.7 and 3.4 s in two runs, and 2.5 and 2.8 s before links abroad held pictures back. The medians were 3.1 and 1.8 s, against 2.2 and 2.3 s |

Four cases are new. `stalls` aims at the close's taking back of a stalled node's loss, `doors` at its rules for full edges, `hand-overs` at a new leader's slots, and `wide-cuts` at the ration of dials. None broke its rule.
Through 34 restarts and pauses of stage members, the shortest grace was 4.987 s from the first cut at zero, as it was with the stage left alone.

A wrong guess: after a blackout, the median viewer was live in 2.8 s with the ration of dials and in 0.7 s without. Three more blackouts each gave 0.9 to 2.5 s and 1.2 to 2.1 s, so no difference shows.

## Was the checker eased?

| [Its earlier correction](checker-at-250-ms.md) | Verdict |
|---|---|
| A read has its newest cut's points | Sound. Segments still bound the points on both sides of the tie |
| A banned viewer's open votes, in the final | Sound, and the same commit bounded the final's excess by their number |
| The same, in answers' times | Wider than needed, since it skips that viewer before its ban too. It touches only a limit of time |
| A close while its own region is down | Sound. The promise has that exception, and the close must follow the return within 1 s |
| A stored result's tag | Sound |
| The bitrate's window | Sound. The window is still bounded by time |
| Not listed there: an isolation excused a missing timely vote | None of seven records needed it, so it is gone |

One check was too weak. Nearly every battle had a voter over HTTP who never signed off, so `unheard_voters` could have been one too low unseen. That voter now counts, and the earlier records kept their verdicts when judged again.
All 38 of the doctor's edits trip their checks.

## The scripts of earlier bugs

These are kept outside the project. The five of the last bug hunt and its scenario of a late final held on `c78b154c`. They held again on `acd2cdbe` and `8f2755c8`.

Of the 135 older ones, 119 held on `c78b154c`, and five more on later commits, once old releases were built and `mkfs.btrfs` was there. The other eleven fail or cannot run as they are:

| Scripts | Why | What holds in their place |
|---|---|---|
| `late-first-attempt`, `abandoned-command-runs-late`, `stale-call-undoes-moderation`, `feeds-url-misses-a-swap` | They send no `If-Match` | Their namesakes in `tests/bugs` |
| `known-W1-late-gift-closed`, `known-late-gift-closed` | A gift and a free vote no longer share an ID | `tests/bugs/votes/late-gift-closed.py` |
| `idle-cell-has-a-battle`, `list-page-cut-off` | [Right fixes stop them](fault-checks.md) | Their namesakes in `tests/bugs` |
| `srt-airs-the-break` | It fetches at the pace of 500 ms segments | The script with twice the segments, twice as fast |
| `hung-follower-stops-gift-lists` | The machine that it drains now has its edge too | The script with another member |
| `one-cut-link-stops-gift-lists` | It expects each member to have a machine to itself | The script with the link between two shared machines cut |

The last three have no copy in the project. Two first tries at the hung follower could not run: one only found the cause, and the other drained a single member, which is refused.

## Earlier releases

| Tried | Result |
|---|---|
| The data of 0.1.0 to 0.9.0 | Opens whole, also with the final code |
| The players of all eight, in Chromium | Each plays, shows two taps within 0.7 s, and has its three votes counted |
| The hosts' pages of 0.4.0 to 0.8.0 | Every chunk is taken, after the fix above |
| `host`, `watch` and `vote` of 0.1.0, 0.2.0, 0.3.0 and 0.8.0 | They work. The other four were not built |

The first trial of 0.9.0's own fixture failed one test, which did not expect `counted_ms` on a gift. It now demands that field from 0.9.0 on, and its absence before.

## Use

These, and the old clients, were tried on commits from `c78b154c` to `db82b6db`.

| Tried | Result |
|---|---|
| The Debian package, installed: an H.264 battle with hosts, votes, `watch` and a recording, and then a restart | Right points, every frame, and the same result afterwards |
| `scripts/demo`, and the first battle's page as typed | They work |
| Five battles of 1 to 60 frames a second and up to 20 Mbit/s. Hosts sent noise, 10-bit 4:4:4, a still, wide pixels and 3x3 pixels, under odd names | Recordings and HLS have no gap in picture or sound |
| Five encoders: B-frames with 5.1 sound, 10-bit HEVC, and timestamps that pass 24, 31 and 33 bits. Both edges were killed in turn during each recording | No frame is missing, and a flash and its beep stay within 52 ms |
| A host moves to a second ingest node in 14 stories, over RTMP and SRT. Either node stops or pauses, a battle begins, or the stage dies | The old picture never returns, and the new encoder is never dropped |
| TLS tickets while edges' clocks run through 27 hours, with a new certificate, a restart, a new secret and damaged tickets | Each resumes or not as documented. All 2,932 votes counted, and no request failed |
| 32 hosts, 64 extensions, 1,000 bans, over 4,096 events, odd IDs and bad numbers. Then all nodes were killed | Clear refusals at each limit, and right points, gifts and winners before and after |
| HLS and a recording in another region, through an isolation of 4 s | No frame is missing |

Three load runs had 40% of viewers on slow links and 50% stalling, before and after the client learnt to leave a stall's backlog behind:

| Segments, link's ratio, stall | Before | After |
|---|---|---|
| 250 ms, 0.9, 2 s | Passed | Passed |
| 500 ms, 1.3, 4 s, and a killed edge | 41 breaks of `bar_fresh` | Passed |
| 1 s, 0.5, 9 s | Failed the service bar, with 1 break of `switch` | Failed it too, with 4 in 2,372 taps |

## Tests that changed

| Test | Verdict |
|---|---|
| The auditor's `terms` | As strict on untroubled connections. Others may be told 5.4 s in place of 1.4 s, which was less than the protocol allows. Its first version had no such limit |
| The auditor's doctored records and premises | As strict. Moderation no longer races a battle's ending there |
| `Close.WaitsWhileADoorIsFull*`, now `AFullDoor.*` | As strict, but for the new rule: with every voter heard and another door open, the close does not wait |
| `Bans.NeedNoOtherCellThanTheirBattles`, the planner's bounds | Stricter |
| The four cases that moved to the shared rig | The same scenarios and limits |
| `breaks.mjs` fetches all segments before it decodes them | As strict. It judges the same frames |
