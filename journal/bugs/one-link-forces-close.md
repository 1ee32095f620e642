# One cut link made battles `forced` although every vote was answered

- **Found by** a model-made test of the core.
- **Showed:** the default plan for five machines has both edges and both relays on two of them. With the link between those cut, two or three of five battles closed `forced` and 64 s late. Their voters used a WebSocket without a Join, and all 500 votes were counted.
- **Cause:** the far edge could not watch the battle, but its votes went round the cut, so its voters had no reason to move. The close missed them and called their edge, but only directly. Detours were for watchers with a stake.
- **Fix:** an edge that is sought is called through other nodes too, until it has left calls unanswered for as long as any watcher may.
- **Test:** `tests/bugs/votes/one-link-forces-close.py`. It depends on where the battles' leaders are, and failed in each of three runs without the fix.
- **Cost:** the calls to a dead edge whose voters are missed take up to six detours each, for that time.
