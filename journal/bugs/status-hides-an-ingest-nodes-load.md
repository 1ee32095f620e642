# `status` left out most of an ingest node's load

- **Found by** a model-made test of [the transcoders](one-crash-ends-all-senders.md). No release had it.
- **Showed:** a node that used 40% of a core and 170 MB reported 4% and 49 MB.
- **Cause:** the work had moved to child processes, and the metrics counted only the node's own.
- **Fix:** they add the children's CPU and private memory.
- **Test:** `IngestRole.ItsCpuIncludesThatOfItsTranscoders`.
- **Cost:** none.
