# One group's narrow link took the pictures of viewers whose links were flawless

- **Found by** a model-made test of the system's limits. 600 viewers shared a link that carried a third of their pictures. Of 150 later ones who lost no packet, up to 75 were ended.
- **Cause:** `LinkSeats` sums all viewers' resends, and the runs to rest and end were picked by seniority alone. So its cuts passed through all flawless juniors before they reached the venue.
- **Fix:** only a run whose own connection has lost a packet since the losses began rests or ends. The others are counted beside the seats. In the same play none of the 150 had a gap of over 0.4 s.
- **Not fixed:** the edge still takes the venue's limit for its own, so newcomers wait in line while it lasts. A short trial cannot tell the two apart, since it also leaves many viewers of the edge's own link without a loss.
- **Test:** `SharedLinks.OfAVenueCostOtherViewersNothing`.
