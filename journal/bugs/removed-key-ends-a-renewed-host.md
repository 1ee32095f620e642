# A `Host` ended when its first token's key was removed, though it had a valid token

- **Found by** a model-made test of the clients.
- **Showed:** an app that renews by `setToken`, and has no `token` listener, went off the air at a rotation of keys.
- **Cause:** an open feed keeps the token that it was dialled with. After `unauthorized` it dialled again only if it had a listener to ask.
- **Fix:** a token that the app has set gets one more dial.
- **Test:** "a feed whose token's key is removed..." in `tests/web/conformance.test.js`.
- **Cost:** one dial in vain if that token is refused too.
