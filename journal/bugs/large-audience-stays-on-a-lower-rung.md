# A large audience stays below the top rung (open)

- **Found by** the work on [fair mixing](../fair-mixing.md#what-went-wrong).
- **Showed:** with 20 small battles on two mixers, of which the top rung takes a sixth, some of 100 viewers of another battle were still on rung 2 after 40 s, in 4 of 5 plays. In 19 plays of 4 to 24 small battles, none of them was seen below a small battle's viewer.
- **Cause, by that entry:** a mixer lowers one small battle a second, and the room is refilled before it is enough for the large one's next rung.
- **Test:** `Sharing.ALargeAudienceGetsTheTopRung*`, which is expected to fail.
- **No fix was tried.** The room would have to be reserved for the waiting battle, which changes admission.
