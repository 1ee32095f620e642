# A relay that was cut from all mixers kept its edges waiting

- **Found by** the simulator, at seeds 8002795 and 9006829 of 0.4.0.
- **Showed:** viewers were back to live too late while no relay reached a mixer.
- **Cause:** a relay whose parents had refused tried one silent mixer after another. It never counted as stranded, since those parents were healthy.
- **Fix:** such a relay refuses after its first silent mixer.
- **Test:** `Stranded.FarEdgesTurnToTheMixersSoonIfNoRelayReachesOne`. On 12 seeds, the longest wait for a picture fell from 1.65 to 2.95 s to 1.45 to 1.5 s. A first story, with only running viewers on every edge, showed no difference.
- **Cost:** a relay that reaches only a later mixer may refuse once before it finds it. Not measured.
