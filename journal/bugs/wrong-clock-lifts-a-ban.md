# One member's wrong clock lifted a ban from the next battle

- **Found by** a model-made test of the core.
- **Showed:** a battle named a `next` that did not exist yet, and banned a viewer. One stage member's clock was three days off. After a change of leader and another ban, the next battle was created without the first, and the banned viewer's vote decided it.
- **Cause:** such bans lapsed after 48 hours, measured between the wall clocks of two leaders.
- **Fix:** they lapse only when the shard needs their place, the oldest first. Once half of the 4,096 places are taken, a new entry is dated no earlier than the median one, so a slow clock cannot put it first in line.
- **Wrong guess:** using the median from the first entry on. One date from far ahead would then have passed to all later entries, and none could have lapsed.
- **Test:** `BansAhead.*` in `tests/stage/early_bans_test.cpp`. Two of the four fail without the fix, and the others guard the wrong guess and an upgrade.
- **Cost:** a shard keeps the bans of up to 4,096 battles that were never created. The fix acts from `finalize` on, since members of 0.9.0 apply the same entries.
- **Left:** if a shard has 4,096 such battles from the last two days, a fast clock makes the oldest lapse, where a right one refuses the ban. A wrong clock can also still end a [reservation](../../src/stage/state/reservations.h) early, which gives a `conflict` and loses nothing. Both come from reading the code.

## In a shard that is full of early bans

With 4,096 of them, one fast leader still made the oldest lapse. The leader now proposes a further one only if most members' clocks agree that the oldest is two days old. `Chain.OneFastClockLiftsNoEarlyBanThoughTheShardHasNoRoomForMore` failed without that.
