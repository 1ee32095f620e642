# Viewers waited in line while a neighbour had 18% of its seats free

- **Found by** a model-made test of the system's limits. Newcomers got those seats at once, and the line after 90 s.
- **Cause:** the line went by the rule for handing running viewers on, which needs a load under 0.8.
- **Fix:** it calls as many as a neighbour's free seats allow, at any load under 1, and the refusal of each one's Join names that neighbour. Full edges share those seats.
- **Test:** `InLine.ViewersTakeANeighboursLastSeats`.
