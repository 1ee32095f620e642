# The pages said things that were no longer true

- **Found by** model-made trials of the hosts' pages and the player in Chromium.
- **Cause:** events assigned sentences, which then outlasted their cause or overwrote another. The call's page had fewer states than the host's.
- **Fix:** `web/host-words.js` derives both hosts' pages' words from plain state, and `tests/web/host-words.test.js` tests it as a table. The others are below, and each failed before in `tests/web/call-page.test.js`, `page.test.js` or `words.test.js`.

| Showed | Now |
|---|---|
| A blanked host on an encoder read "Viewers get the picture and sound" | Both pages name the bar |
| "You are in the call on another device" stayed, with no way back | The page says that it has left the call, and offers *Join the call*. No call tells whether her other device is still in it, so the words claim nothing of that |
| A call whose token had expired was "connecting" for good | It names the link's trouble |
| *Turn camera* removed the warning of a missing microphone | Faults are a list |
| After a camera to which she had turned was unplugged, none opened | The first camera is tried |
| A revoked microphone left "You are in the call" | She leaves the call |
| *Go live* failed while the edge that had served the page was frozen | The page learns its battle's edges |
| After her last battle the call's page waited, with the microphone open | It closes the microphone |
| Five guests' captions broke inside words | The name gives way |
| A reload in a later battle lost the view, and after a ban showed the first battle's winner | Each battle's view is read under its own ID, and the tab remembers which battles have let it in |
| In line, *Follow the lead* was on and failed | It is off |
| An English phrase on a page from right to left had its full stop in front, and the clock had other digits than the totals | The phrase is isolated, and the clock follows the language |

Two phrases changed and one is new, so a platform's translation shows those in English until it has them.
