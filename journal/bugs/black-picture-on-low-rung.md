# Settings that creation accepted gave black pictures with no vote bar

- **Found by** a model-made test of the picture's way.
- **Showed:** six hosts at 100 kbit/s, 250 ms and 60 frames/s. A little above that, all tiles said `No video`.
- **Cause:** when the panel's text did not fit, the encoder's last steps dropped the hosts and then everything.
- **Fix:** `codec_version` 4 goes from a still picture to a plain panel, and then to ever coarser mosaics of the hosts. The last resort is the bridge's picture, which has the bars. Refusing such settings would have broken the documented ranges.
  Stills of two frames were tried first. They save about 300 bytes, but readers count a segment's frames.
  A repeated create that leaves the version to its default matches a battle of an earlier one.
- **Test:** `ThinRungs.EveryPictureHasTheBarsAndTheHosts`, and `RepeatedCreate.InOtherWordsMatchesABattleOfAnEarlierCodecVersion`.
- **Cost:** a new codec version. Battles of version 3 keep their bytes, black ones too. At 100 kbit/s and the largest size a host is a few squares of colour. A step that cannot fit now costs one frame's encoding; the total was not measured.
