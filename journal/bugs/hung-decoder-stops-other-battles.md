# A hung decoder stopped all of a mixer's battles (partly open)

- **Found by** a model-made review of [the mixers' sandbox](one-chunk-ends-every-mixer.md). No chunk that hangs FFmpeg is known.
- **Showed:** with the busy decoder stopped by a signal, neither of two battles got any of its 16 pictures in 4 s.
- **Cause:** a mixing thread waits 10 s for a decoder, and as long for a second one. By default a mixer has one such thread.
- **Fix:** a batch that decodes is *overdue* 0.25 s after twice its estimate. It then gives up its place, and other battles go on in spare threads with other decoders. Only its own battle's pictures wait for it, and its bridges do not.
  No job fails or is cut short by this, so no segment's bytes depend on it. A batch that decodes now holds one battle's jobs only.
- **Test:** `tests/bugs/hosts/hung-decoder-stops-other-battles.py`, which failed before. The other battle now gets all its pictures, also with two mixing threads and under the thread sanitizer. If the stop lasts, the first battle has pictures again after 10 s.
- **Cost:** after the first overdue batch, four idle threads for each mixing thread, and 19 MB for each further decoder. Other battles wait about 0.3 s once for each hang.

These lost on paper:

- A shorter patience fails jobs on a machine that is only slow, and each of her chunks would still hold the thread for that long.
- Taking a hang for damage would cost only her tile. But mixers differ in speed, so they would make different bytes.

## Still open

- The sender's whole battle loses its picture. To drop only her tile, the stage would have to decide so for all mixers. `tests/bugs/hosts/hung-decoder-darkens-its-battle.py` is expected to fail.
- A decoder that spins takes a core's time. With over three hangs at once for each mixing thread, other battles wait again. So can those whose batches a full event loop had handed out ahead.
- Stills have one thread, which a hang holds.
