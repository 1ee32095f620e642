# Viewers were held by an edge that could not serve them

- **Found by** a model-made test of the picture's way.
- **Showed:** while the relays could not reach the stage, far edges sent the last segment and then Hold, and never RunEnded.
- **Cause:** such an edge asked only its relays for a battle's news. Hold depended on the edge's supply as a whole.
- **Fix:** the stage is a far edge's last source. A run gets no Hold while it has no source of pictures in reach, or has lacked the news of its end for a second, so its viewer tries other edges.
- **Test:** `Stranded.*`. The case without a source of pictures has no test of its own.
- **Cost:** after an outage of the stage, some far edges go on asking it directly. Not measured.
