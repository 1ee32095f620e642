# An edge stayed without pictures after its own outage

- **Found by** the auditor, as a missing Hold (seed 910014).
- **Showed:** in the simulator, an edge that had been cut off for 1.45 to 2 s stayed starved for up to 0.9 s more, though its links were back within 0.1 s.
- **Cause:** its mixer had ended their session, so the stream went to the next choice. The edge had begun to dial that one in the outage, and waited for TCP to repeat the SYN. In doubt, a node dials only once a second, and races no upstream.
- **Fix:** when a deafness ends, a link with messages waiting dials again at once. The wait is now under 0.1 s.
- **Test:** `HardPaths.AnEdgeServesAgainRightAfterItsOwnOutage`. The auditor's seed was not played again.
- **Cost:** one more dial after each deafness, for each such link.
