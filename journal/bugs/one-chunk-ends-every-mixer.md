# A chunk that crashed FFmpeg would end every mixer in turn

- **Found by** a model-made review of the journal and the manual. No such chunk is known.
- **Showed:** a segmentation fault in a mixing thread ended the node. Its work, with the same chunk, then goes to the next mixer.
- **Cause:** mixers ran FFmpeg and libopus on hosts' chunks, and edges FFmpeg's parser, in processes that hold the fleet's secrets.
- **Fix:** mixers decode in child processes with [ingest's sandbox](one-crash-ends-all-senders.md). Pictures come back through shared memory, and the node checks their sizes and copies them.
  A job whose process dies is given to a fresh one. Only that one's crash makes the chunk damaged, so all mixers still make the same bytes. Each decoder forks its workers, so a crash does not cost the program's start of 0.1 s.
  Edges and mixers read a chunk's size with code of our own.
- **Tests:** `Sandbox.*` in `tests/media`, and `tests/bugs/hosts/one-crash-ends-a-mixer.py`.
- **Cost:** 19 MB and 0.1 s of CPU at the start for each mixing thread, and once more for stills. A mixer with two 720p hosts and one layout went from 0.219 to 0.227 cores, as the mean of three runs each, and from 125 to 183 MB. A mixer's kernel needs seccomp for H.264.
  An edge no longer refuses a chunk for damage within its PPS or the SPS's optional part. That tile is a placeholder, as for any other damage.

These lost on paper:

- A process for each chunk would keep senders apart, but pay a fork and fresh pages each time.
- Moving all mixing into a child would cost every battle's chains at each crash.

## The tests' proof

They were written after the fix, so each was later run against a build with one part undone.

| Undone | Failed |
|---|---|
| The second try, in a fresh process | `Sandbox.GivesTheSameBytes*`, with other bytes |
| The decoders, so that the node decodes | The same, which finds no child. `Sandbox.AChunkThatCrashes*` aborts |
| A fresh process's crash counts as damage | `Sandbox.AChunkThatCrashes*`, with no segment |
| The reader of headers takes as many reference frames as FFmpeg. This fault was planted, as the test guards new code | `Sandbox.AChunkThatDecodes*`, at bit 73 |
| The seccomp filter | `SandboxDeathTest.*`, with all six ways out open |

`scripts/test-threads` has no report with the decoders, in a battle of 617 segments and ingest's 71 tests.

## Still open

A decoder serves all of a mixer's battles. Code that a chunk ran there could see and deface their tiles. [A hang](hung-decoder-stops-other-battles.md) still costs a whole battle.
libsrt serves all of a port's senders from one socket, and stays in the ingest node.
