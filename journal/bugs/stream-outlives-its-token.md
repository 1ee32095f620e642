# A stream outlived its token, and SRT showed tokens to the network

- **Found by** a model-made review of the manual and a generated fleet file.
- **Showed:** an RTMP stream went on air in a battle that was created after its token had expired. A fleet with TLS took whole tokens in SRT's stream ID, which is not encrypted.
- **Cause:** a token was checked only at the dial, and the passphrase was optional everywhere.
- **Fix:** after `exp`, by the edges' time, a stream gets into no further battle, and ends with those that it is in. SRT takes a whole token only at a node that has plain RTMP open, which a plan with TLS does not give it.
- **Test:** `tests/bugs/hosts/stream-outlives-its-token.py` and `IngestRole.WithoutPlainRtmpSrtNeedsThePassphrase`.
- **Cost:** a token must last for a host's whole show. At a node without `rtmp_port`, SRT senders must change their address.
