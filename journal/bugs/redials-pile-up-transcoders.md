# One host's redials piled up transcoders

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** over 200 processes and 1.3 GB after 5 s.
- **Cause:** only the call limited dials, and an ended transcoder was killed when the one bulk thread got to it.
- **Fix:** the gate admits 12 dials in 10 s, and a transcoder is killed as its sender ends. 13,431 dials in 20 s then left 3 processes at most.
- **Test:** stage: `Each/HostsDoors.AFloodOfDials*`.
