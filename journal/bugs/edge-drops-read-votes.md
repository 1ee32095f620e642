# An edge dropped votes that it had read

- **Found by** a model-made test of votes, and its siblings by another.
- **Showed:** 64 s into a tally outage an edge let its votes go, and the result was `exact` with 111 of 235. A vote also went at once if its lane had no room, if it had come over HTTP, or if the edge had no copy of the battle and the stage was down.
- **Cause:** `retry` made the sender responsible for the vote, and a viewer may have left by then.
- **Fix:** the edge says `retry`, keeps the vote, and sends it again each second while its battle is voting. The battle stays watched meanwhile, and the vote holds the close even if the edge has found no way to the tally. A vote that finds no memory holds it for good, so the result is `forced`.
- **Test:** `ReadVotes.*`, `Backlog.AViewersVote*`, and `RETRY_DROPS` in `spec/close.pml`.
- **Cost:** one lookup for each viewer's vote, not measured. An edge that answers calls but reaches no tally now holds the close, though its viewers may have voted elsewhere. Still not kept: the platform's votes, which it sends again itself, and a vote at an edge that lacks its battle if it found the 32 MB for those full.
