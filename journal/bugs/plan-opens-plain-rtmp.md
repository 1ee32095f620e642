# A fleet with TLS was planned with plain RTMP

- **Found by** a model-made review of the defaults.
- **Showed:** hosts' tokens could cross the network in the clear, though all else was encrypted.
- **Cause:** a plan gave each ingest node all three ports.
- **Fix:** with TLS, it gives none for plain RTMP beyond loopback. SRT's port still takes a token without a passphrase.
- **Test:** `FleetCommand.APlanWithTlsOpensNoPlainRtmp`.
- **Cost:** an encoder without RTMPS or SRT needs `rtmp_port` added to the file.
