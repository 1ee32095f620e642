# One SRT dial took 4 GB and stalled a node's SRT hosts

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** with `packetfilter=fec,cols:65535,rows:65535`, another host stood still for up to 5.4 s.
- **Cause:** libsrt builds the table that a caller names, in its one receiving thread.
- **Fix:** the port reads the handshake first, and refuses a large filter or flow window. The child then took 39 MB. Each child also has a limit on its memory. See [One gate](../one-gate.md).
- **Test:** ingest: `SrtHandshake.*`, `ChildLimitsDeathTest.*`.
