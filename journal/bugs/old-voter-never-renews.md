# An old client that only voted never renewed its token

- **Found by** a model-made test of the clients and commands.
- **Showed:** with the client of 0.2.0 and no Join, votes hung after the expiry and the listener was never asked.
- **Cause:** the edge guessed a client's way of renewing from its Join.
- **Fix:** a socket that has sent neither Join nor NewToken 1.5 s after it was asked is closed with `timeout`. Today's client answers at once with the token that it has.
- **Test:** `new-tokens.test.js` ("a voter that ignores TokenAnswer").
- **Cost:** the client of 0.4.0, with no Join and no listener, now ends with `unauthorized` where it waited for `setToken`. Nothing on the wire tells it from the older ones.
