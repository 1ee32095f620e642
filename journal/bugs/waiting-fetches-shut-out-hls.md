# One spectator's abandoned fetches made an edge refuse other battles' segments

- **Found by** a model-made test of the front door.
- **Showed:** 13,000 requests a second for an index far ahead filled the edge's 20,000 places, and another battle's player got 503 for a third of its segments.
- **Cause:** the places had one limit, and it fell on whoever came next.
- **Fix:** a new request always gets a place. The battle that holds the most loses its oldest requests. That also covers floods for an index that is just ahead, or for a battle that is stalled, which a check of the index would not.
- **Test:** `WaitingFetches.OfOneBattleTakeNoPlaceFromAnother`.
- **Cost:** an entry in a set for each request. In the flooded battle, a request that waits for long can still lose its place.
