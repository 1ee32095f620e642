# Behind a proxy, the pages did not load during an upgrade

- **Found by** a model-made test of the operator's tools.
- **Showed:** with one or two of three machines upgraded from 0.9.0, 21 of 24 loads of the player and the hosts' page had no picture.
- **Cause:** a page is many modules, and both recipes spread its requests over all edges, so it got files of both releases.
- **Fix:** the recipes keep a client's page files on one edge, by its address. Versioned or inlined files would have mended only the new page: the old one asks every edge for the old names, and those are documented for apps that import the client.
- **Test:** `tests/bugs/operator/upgrade-breaks-the-pages.py`.
- **Cost:** operators take the recipe again before they upgrade. A page whose edge stops in the middle of its load can still get both releases, and needs a reload.
