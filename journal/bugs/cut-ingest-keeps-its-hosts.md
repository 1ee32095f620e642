# A cut-off ingest node kept its hosts dark

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** she stayed connected and off air, and `/readyz` answered 200.
- **Cause:** nothing in the node looked at its way to the stage.
- **Fix:** it asks other ingest nodes. If one has reached that shard for 1.5 s, it disconnects the senders and is not ready.
- **Test:** `tests/bugs/hosts/cut-ingest-keeps-its-hosts.py`.
- **Cost:** two new messages, from format 10 on.

Going by missing answers alone, as an edge does, lost on paper: each outage of a stage would disconnect all its hosts, and ffmpeg does not dial again.
