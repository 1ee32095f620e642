# Behind the nginx recipe, 1,600 HTTP votes a second froze every viewer

- **Found by** a model-made test of the operator's tools.
- **Showed:** after 18 s nginx passed about 300 votes a second, and pictures stood still for up to 28 s. Tests on 127.x could not show it, since Linux uses ports again at once there.
- **Cause:** the recipe sent `Connection: upgrade` with every request. The edge kept the connection, nginx closed it first, and its port was held for 60 s.
- **Fix:** a request that is no upgrade says `Connection: close`, and the edge sends the answer's last bytes and its FIN in one packet. So the edge always closes first.
- **Test:** `tests/bugs/api/nginx-recipe-runs-out-of-ports.py`.
- **Cost:** operators must take the new recipe.

The new header alone passed the finder's load: 71,569 votes, and none failed. But that was a race, since nginx closes as soon as it has the answer. On busy cores it still held 899 of 1,000 ports after 3,000 calls.

Kept connections would also spare the handshakes. They were not tried, since the recipe finds a dead machine by its connection timing out.
