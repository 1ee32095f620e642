# A WHIP encoder that restarted on its old port waited 15 s

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** no check of her new connection was answered.
- **Cause:** the old child's connected socket got them all.
- **Fix:** a child closes a path that brings others' checks and has been silent for 1 s. She was then back after 5.5 s, as from another port.
- **Test:** `tests/bugs/hosts/restarted-whip-encoder-waits-for-its-old-port.py`.

The first fix closed the path at any STUN packet that proved nothing. A model-made test then lost a GStreamer host for good, whose keepalive had fallen into a pause of her frames. The case now sends one too.
