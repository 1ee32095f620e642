# The player dropped a tap while it showed 0:01

- **Found by** a model-made check of the last release's features, in 3 plays of 6. It was first filed as no bug, and the page then only said that the vote had not counted.
- **Cause:** a tap was judged twice: by the frame that offered the button, and again by the clock when it came. Between zero and the next frame the two differ, and a slow phone widens that. A finger that came down before zero and lifted after it met a disabled button.
- **Fix:** the second judgement is deleted. Each button carries its battle, and whatever it has offered is sent. Only the battle says that a vote is too late. The buttons are drawn before the clock, so they are on in every frame that shows time.
- **Test:** `tests/web/phones.test.js`: "a tap between zero and the page's next frame counts", which replaces a test that asserted the drop, and "a finger that came down while the clock showed time counts". Both failed before.
- **Cost:** none seen.
