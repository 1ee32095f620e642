# Viewers in the line of a dead edge stayed dark for up to 100 s

- **Found by** a model-made test of the system's limits. 20 of 20 waited 93 to 98 s beside an empty edge.
- **Cause:** an edge sent nothing to its line, so clients bore any silence there.
- **Fix:** it sends a Hold every 5 s, and its refusal says to bear 8 s. The client then races other edges and keeps its socket, so a late edge costs nobody a place unless another is Ready.
- **Test:** `InLine.ViewersAreLiveWithinTenSecondsOfTheirEdgesDeath`, and a conformance trace.
