# The host's page stayed dead if one of its files was lost

- **Found by** a model-made test of the pages.
- **Showed:** after one failed request for a script, "Go live" did nothing.
- **Cause:** a browser asks for a module only once, and only the player loaded itself again.
- **Fix:** the host's page does the same. Each page has the few lines inline, since a shared file could be the one that is lost.
- **Test:** "the page loads again if ... was lost" in `tests/web/host-page.test.js`.
- **Cost:** none.
- **A regression of the first fix,** found by a model-made test of it: with a stylesheet that stayed away, the page reloaded for ever, since it probed its own address. The player had done so before. Both now probe the lost file. The test in `tests/web/host-page.test.js` failed without that.
