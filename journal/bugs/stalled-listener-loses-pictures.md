# After a busy moment the others' pictures stayed grey for up to 100 s

- **Found by** a model-made trial of the hosts' pages.
- **Showed:** in two tries of three, after the cores were loaded for 2 s.
- **Cause:** a device that reads late looks like a queue on its path. The gauge then took the rate of the sound alone for all that the path carries.
- **Fix:** a burst proves more, so the highest rate of 40 ms counts too. A radio's bursts can mislead, so that is believed three times in a row at most. It was not tried in a browser.
- **Test:** webrtc: `Downlink.PicturesAreSoonBackAfterTheListenersDeviceHasStalled`.

A shorter first hold lost on paper: on a path that is truly narrow, each try delays her sound.
