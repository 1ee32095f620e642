# Ordinary reconnects forced the close after a full stop

- **Found by** a model-made test of [the wait for those who return](few-return-after-a-full-stop.md). No release has it.
- **Showed:** after a restart of all edges and stage members, 32 of 40 viewers were back, and the rest had given up. One of those who were back lost its connection every 4 s. The close was `forced`, 64 s late.
- **Cause:** while anybody was absent, every resume started the quiet time again.
- **Fix:** one who returns both resumes for the first time and adds to the audience. The quiet time runs from the earlier of the last two such events.
- **Test:** `tests/bugs/record/reconnects-force-close.mjs`.
- **Cost:** a straggler who returns just as another viewer leaves does not extend the wait for further stragglers. A growing audience whose viewers also reconnect can extend it until it is as large as before.
