# One fetched segment makes a socket's voter a second, unheard one (open)

- **Found by** a model-made test of [visits](../visits.md), which caused it.
- **Shows:** five pages fetch a preview with their tokens, and then stay on sockets. The result has 10 voters, and 5 unheard.
- **Cause:** a fetch begins a run that only a sign-off over HTTP ends.
- **Why it stays:** the fetch may be a second device's, which watches and taps over HTTP. Letting the socket clear it would hide that device's lost votes again.
- **Test:** `OwnWord.OnASocketAlsoEndsAFetchWithItsToken` is expected to fail.
