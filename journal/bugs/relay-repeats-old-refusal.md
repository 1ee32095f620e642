# A relay that reached a mixer again still refused

- **Found by** `Starved.TheFirstEdgeWithSegmentsAgain*`, in 3 reshuffles of 12.
- **Showed:** an edge got a picture from a relay, and `unavailable` for its bridges, which cost its viewers 0.3 s.
- **Cause:** a refusal is remembered for 0.3 s, even if its cause has gone.
- **Fix:** a new reader is not given an `unavailable` from before a relay or mixer came back.
- **Test:** `Stranded.ARelayThatReachesAMixerAgainRepeatsNoRefusal`.
- **Cost:** one more try for each rendition when a link comes back.
