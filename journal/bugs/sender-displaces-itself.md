# A slow stage made a sender displace itself

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** her only connection was ended for a newer one.
- **Cause:** the stage kept the `since` of an opening that the node had given up, and the next try worked out a lower one.
- **Fix:** a sender keeps each `since` that it has sent.
- **Test:** `tests/bugs/hosts/sender-displaces-itself.py`.
- **Cost:** none.
