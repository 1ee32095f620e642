# Mixers make segments that slow and stalling viewers never get (open)

- **Found by** a model-made load test with full bitrates, short stays, a fifth of the viewers slow and a seventh stalling. `mixed_per_watched` was 1.11 to 1.16, against 1.1.
- **Cause:** a rendition is mixed while its only viewer takes nothing. Those indexes are then made a second time, as bridges.
- **Test:** `Backlog.LittleIsMixedForAViewerWhoOftenStalls`, expected to fail.

That scenario was not kept. These are single runs of ours:

| Viewers and battles | Slow | Stalling | `mixed_per_watched` |
|---|---|---|---|
| 600 in 40 | None | None | 1.009 |
| The same | 20%, at 0.7 of the bitrate | None | 1.024 |
| The same | The same | 15% | 1.045 |
| 1,500 in 100 | 20%, at 0.5 | 15% | 1.088, and 1.087 with 0.9.0 |
| 2,000 in 10, thin | All, at 0.7 | All | 1.226 |

**Weighed, not run:** a run that its link holds up could rest its stream, and fetch only what it sends. But a fetched picture takes three messages, which is what [kept busy mixers full](busy-mixers-stay-full.md), and after a blackout every run is held up.

**Tried and undone:** a run only stood by once its viewer had left an acknowledged segment unread for a second. With 1,500 thin viewers in 100 battles, a fifth slow and 15% stalling, that gave 1.035 in place of 1.041, in one run each.
The test still gave 1.39. A viewer is 0.8 s behind after each stall, so three pictures have been mixed before its next stall shows. That gain is too small for a further fetch on the way back to live.
