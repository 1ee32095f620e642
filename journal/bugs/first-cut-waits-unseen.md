# A mixer could not see how long its first cut had waited

- **Found by** the simulator, at seed 9205876 of 283b043.
- **Showed:** a segment's bar lacked votes that were acknowledged 3 s before, which broke `bar_fresh`.
- **Cause:** a wait shows only against an earlier message of the same session. Edges and relays therefore ask for a peer's clock first, but mixers did not ask the stage.
- **Fix:** a mixer asks for the member's clock before it follows. Ages then err on the old side after a slow question, so its bridges take the young end of the estimate, [as at the edges](bridge-too-young.md).
- **Test:** `Cuts.TheFirstOfASessionShowsHowLongItHasWaited`, in which a cut looks 1.2 s too young without the fix. `BridgeRenditions.NorDoesASlowClockQuestionOfTheMixer` has the second part, without which bridges look 300 ms too old.
- **Cost:** one question and its answer for each session between a mixer and a stage member.

A log's followers had the same gap. One that was paused while a leader's first entries came dated them by their arrival, and a mixer that read from it got cuts that looked 1.2 s too young.
A follower now asks for the clock when it hears a leader, before it answers. `Cuts.AFollowersFirstOfASessionShowsHowLongItHasWaited` fails without that.
If the leader is held up for over 0.6 s just then, its first entries look too old by the rest, until the next answer a round trip later.
At first it asked again whenever the leader had sent no moment for 0.5 s, so an idle cell sent a quarter more messages. `Leadership.AnIdleCellSendsOnePulseATickOnEachLinkAndWritesNothing` caught that, and it now asks once in a session.
