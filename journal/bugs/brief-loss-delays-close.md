# A second of lost packets in the grace delays the close (open)

- **Found by** a model-made test of recent fixes.
- **Showed:** with 280 viewers at one edge, links between nodes lost 30% of their packets for a second. The close came about 3 s late, though no vote had waited.
- **Cause, by reading:** the edge takes real losses to three machines for a jam, and [a jam is a loss](known-full-link-loses-votes.md) for the close.
- **Not fixed:** a full link holds up viewers' votes before any edge has read them, so nothing shows that none was waiting. Passing over short jams would trade timely votes for a prompter close.
- **Tried:** a build that tells the close of no jam closed on time in one run. That does not confirm the cause, since the unchanged rule was on time in five runs of nine. No safe rule was found.
- **Test:** `tests/bugs/record/brief-loss-delays-close.mjs`, expected to fail.
