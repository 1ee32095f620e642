# One crash in FFmpeg ended an ingest node with all its hosts

- **Found by** a model-made review of the journal and the manual. No stream that crashes FFmpeg is known.
- **Showed:** a segmentation fault in one sender's thread disconnected every host of the node. A bug that ran a sender's code would have had the fleet's secrets.
- **Cause:** demuxers and decoders ran on threads of the node.
- **Fix:** each sender has a child process that demuxes, decodes and encodes. It is started afresh, with no secret in its memory or environment, and seccomp leaves it only its descriptors.
  The node bounds the size and rate of what it reports, and kills one that has answered nothing for 10 s.
- **Tests:** `tests/bugs/hosts/one-crash-ends-all-senders.py`, `IngestRole.ASendersMediaIsReadInASandboxWithoutSecretsAndAHangThereEndsHerStream` and `SandboxDeathTest`.
  The first used to pick its thread among the node's alone, and now also among its children's.
- **Cost:** the program's start, about 0.1 s, at each dial. A new dependency, libseccomp.

These lost on paper:

- A plain fork starts at once, but has the node's memory.
- Decoding in the child and encoding in the node would send 40 MB/s of pictures for each sender, and leave swscale in the node.
- Checking the child's chunks as an edge does would run FFmpeg's parser in the node again.

[Mixers and edges](one-chunk-ends-every-mixer.md) followed later. libsrt is still in the node.
