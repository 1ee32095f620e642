# A host who had muted herself was heard in the call

- **Found by** a model-made trial of the hosts' pages in Chromium.
- **Showed:** two taps on *Mute me* on the call's page, 0.2 s apart, left her heard. And with the call in a second tab, *Mute me* on the host's page said "Your microphone is off" while the others heard her.
- **Cause:** the call's page had its own copy of the buttons, without the rule for double taps. A tab read the stored mute only when it opened its microphone.
- **Fix:** both pages share `web/buttons.js`. A mute goes to every tab of the site at once, over a `BroadcastChannel`. An unmuting stays in its tab, so a tap never opens a microphone that she cannot see.
- **Test:** `tests/web/call-page.test.js`: "a double tap on the call's page undoes nothing", and "her mute in one tab silences the other at once". Both failed before.
- **A gap in that fix,** found by a model-made test of it: one stored value served all tabs, so after an unmuting on the call's page a reload of the host's page came back unmuted. `web/host-mute.js` now keeps a mute for each tab and for each of the two pages. Its test, "an unmuting elsewhere unmutes neither", failed before.
- **Left:** a browser keeps sites apart, so two tabs that were served by edges with different names do not share a mute. Each shows its own.
