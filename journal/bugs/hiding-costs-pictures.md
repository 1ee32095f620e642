# Switching apps and back gave a viewer bridges

- **Found by** a model-made check of clients' records. With a round trip of 150 ms and segments of 1 s, one switch did it for 3 of 12 viewers.
- **Cause:** hiding and showing each sent a Join, which ended the run. The client ignored what was on its way, so that was sent and paid for twice. The pacer then took the Join for a move from another edge, and repaid no lag for 10 s.
- **Fix:** such a Join [goes on](../kept-battle.md) with the run. An older client's still ends it, but leaves the pacer alone if its last segment came on time over this connection.
- **Test:** `Hiding.CostsNoPictureAndNoTime`, and a conformance trace.
