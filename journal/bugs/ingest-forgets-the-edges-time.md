# An ingest node with a fast clock dropped its hosts when the edges were down

- **Found by** a model-made reading of the fixes for 0.10.0.
- **Showed:** some 5 s after the last edge had died, a host who was between two battles was disconnected, though her token was valid.
- **Cause:** the node forgot [the edges' times](fast-ingest-clock-refuses-hosts.md) after 5 s, and went back to its own clock.
- **Fix:** it forgets an edge's time only while another edge answers.
- **Test:** the second half of `tests/bugs/hosts/fast-ingest-clock-refuses-hosts.py`.
- **Cost:** none.
