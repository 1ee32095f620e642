# A key with a passphrase hung every node

- **Found by** a model-made test of failures known from other servers.
- **Showed:** after a renewal with an encrypted key, each node printed OpenSSL's prompt and waited for its terminal.
- **Cause:** no password callback was set, and the key is loaded on the event loop.
- **Fix:** every TLS context has a callback that gives none, and the key is refused with that cause. Certificates are read without a prompt too, and supervised nodes get `/dev/null` as their input.
- **Test:** `Operator.AKeyWithAPassphraseIsRefusedWithoutAPrompt`.
- **Cost:** none.
