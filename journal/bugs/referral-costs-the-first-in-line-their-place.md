# Being called for a neighbour's seat sent the first in line to the back

- **Found by** a model-made test of [the fix for a neighbour's seats](line-waits-beside-free-seats.md), which had caused it before any release. With three full edges, 4 of 90 viewers were passed by five or more.
- **Cause:** an edge posted a seat that its own line took 50 ms later. A neighbour sent its first viewer there, who then stood last. Each such refusal also lengthened that client's rest.
- **Fix:** an edge with a line posts no seat, and a call clears a newcomer's back-off.
- **Test:** `InLine.ViewersAreNotSentToSeatsThatANeighboursOwnLineTakes`.
