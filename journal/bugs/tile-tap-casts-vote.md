# A tap on a tile cast a vote

- **Found by** a model-made test of the player in Chromium.
- **How it showed:** with five or six hosts on an upright phone, the vote buttons lay over the grid's middle row. In a lobby that grew they covered small tiles.
- **Cause:** their place assumed a big tile.
- **Fix:** they lie below the picture, in one row or two. A row that comes later goes on top, so no button moves.
- **Test:** "no vote button lies over the picture..." in `tests/web/page.test.js`, which fails on 0.9.0.
- **Cost:** on a short screen the picture loses 50 px of height for each row. `tests/web/style.test.js` demanded the full width at 390x720, and now does at 390x744.
- **The same kind:** tiles offered views that the battle lacked, and teams' totals overflowed their line. Both have tests in that file.
- **A mistake on the way:** the first fix let an empty row collapse. A model-made test found that when the third host left, another's button dropped into her place and took her taps. Rows now keep their room.
