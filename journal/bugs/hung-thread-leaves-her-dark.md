# One hung thread of a transcoder left its host dark

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** with the reading, the decoding or an encoding thread held, she stayed connected, so her encoder never dialled again.
- **Cause:** the transcoder's main thread answered the node's pulses whatever the others did.
- **Fix:** a pulse counts as answered only while the decoder and all encoders go round, and her bytes are taken. After 10 s without an answer the node ends the stream, as it does for a whole process that hangs.
- **Test:** `tests/bugs/hosts/hung-thread-leaves-her-dark.py`.
- **Cost:** a stream whose thread gets no CPU for 12 s is disconnected too, and in one further test so was one that ran for only 50 ms in every 2.5 s. A hung reader shows only once its socket is full.
