# An encoder that she stopped and started again stayed off the air

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** a left encoder dialled another node after 3 s, and yielded. Her own restart of it then counted as automatic too.
- **Cause:** the first node learns of a dial elsewhere from the desks, which told only nodes that had had such a sender in the last 2 s. So it went on announcing the encoder as left for all 30 s.
- **Fix:** a desk also tells the node that announces it.
- **Test:** `tests/bugs/hosts/restarted-encoder-stays-off-air.py`.
- **Cost:** none.
- **Regression:** the node then also heard for all 30 s of a twin, a later encoder with the same token, protocol and IP address. A further test paused the node for 1.5 s, so that such a notice passed for a new dial, and the real redial took the seat. With a twin, only the first 3 s of notices count again (`tests/bugs/hosts/pause-forgets-a-left-twin.py`). So by reading, the first bug remains for twins.
