# Deleting the code for old programs

Format 11 makes 10 the oldest format on a link. A model-made review of 0.10.0 found about 550 lines that served earlier programs, mostly in the files that the new roster and the work on video had to change.

| Option | What it deletes | What it breaks | Chosen |
|---|---|---|---|
| Keep all | Nothing | Nothing, but each change to the close must keep the guesses about clients without a visit | No |
| Delete what serves running programs, and keep the readers | About 550 lines | Clients before 0.10.0 always count as unheard. Mixers decline H.264 below version 6 | Yes |
| Also refuse logs with battles from before format 10 | About 350 more | Old backups would open only through 0.10.0 | No: stored data must open in every release |

## What was found

- `find_codec` cannot decline an old version, because a replayed create calls it, and must still succeed. Mixers ask `can_mix` instead.
- Only the bytes of codec version 5 were pinned, though every new battle had version 6. The same cases now pin version 6. Their hashes came from the media code of 0.10.0, and the code without the old branches gives the same.
- The check of a decoder's overflow made its stream with the encoder of version 4. It now uses the present one, and still tells SIMD from plain C.
- The upgrade's audit took a new codec version for granted in every release. It now reads this release's from the API's description.

## What it costs

Without its guesses, an edge behind a proxy cannot tell an old client's closed page from an outage. It awaits them, since a late result is better than a lost vote. A proxy that answers pings hides an old client that is cut off, whose vote can then miss the close. That voter is stated as unheard.
