# Two left encoders evicted each other until one went on air

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** with two encoders left running, they dialled in turn without end. When she stopped her third device, one of them went on air.
- **Cause:** a node kept only one yielded sender for each host, so a fresh redial was always under way.
- **Fix:** it keeps three.
- **Test:** `tests/bugs/hosts/two-left-encoders-go-on-air.py`.
- **Cost:** a host can have two more transcoders at a node, which only decode.
- **Still open:** by reading, four left encoders at one node do the same. Without a bound, one token could start any number of transcoders.
