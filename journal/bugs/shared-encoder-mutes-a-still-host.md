# A host with a still picture was off air in her fourth lobby

- **Found by** a model-made test of the fix for [lobbies that kept her off air](lobbies-keep-host-off-air.md).
- **Showed:** her frames paused and her voice went on. A fourth lobby seated her and started, and she was neither seen nor heard there.
- **Cause:** the lobby shared an encoder whose held picture was older than the lobby, so every chunk was kept from it.
- **Fix:** once such a picture has stood still for 500 ms, the lobby gets its own encoder, which airs her voice under a black picture.
- **Test:** `tests/bugs/hosts/shared-encoder-mutes-a-still-host.py`. Encoders run on threads by the real clock, so the simulator cannot play it.
- **Cost:** an encoder for each lobby that opens while her frames pause.

Two other ways lost on paper. Restarting the shared encoder would black out a running battle that uses it. Going by the wait alone would end all sharing for a stream with a long latency.
