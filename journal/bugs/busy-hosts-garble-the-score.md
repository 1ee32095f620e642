# Hosts' hard pictures made the score unreadable

- **Found by** a model-made test of the pictures. For thin rungs it was known.
- **Showed:** six hosts who sent a panning test card, default media, 360x640. The panel was under 25 dB in 70% of the frames.
- **Cause:** the panel's quantiser followed the hosts' up to 51, and a chain kept the damage until its next keyframe. The lowest cards also shared macroblocks with the hosts.
- **Fix,** from codec version 6 on: both encoders cap the panel's quantiser, at 37 to 45 by the size of its figures. A model chose those by looking at decoded frames. Hosts begin at a macroblock's edge.
  A still keeps its figures until the hosts are a coarse mosaic, and a figure that is too long shrinks or is left out, where it used to lose its last digits.
- **A first attempt** had only the cap. A chain that ran out of room then began afresh, the new keyframe's panel left the hosts nothing, and 288x512 froze where it had been moving.
  The lean encoder now takes the segment back, and goes on from the frame before with blurred hosts.
- **Tests:** `Legibility.RestlessHostsLeaveTheScoreSharp`, `ThinRungs.KeepTheFiguresSharp`, `ThinRungs.NeverShowPartOfANumber` and `Geometry.NoHostSharesAMacroblockWithThePanelAndEachKeepsAPicture`.
- **Cost:** on hard pictures the hosts are coarser. x264 cannot take a segment back, so with that test card its 288x512 chain had 9 repeated frames of 60, against none. The topmost tiles lose up to 14 lines. A lean chain holds one more frame.

At 100 kbit/s the largest size can still lack room for six hosts' figures, and then has only the bars (`ThinRungs.KeepTheFiguresAtTheLargestSizeOfTheThinnest`, expected to fail). The names on the tiles' strips are as coarse as the hosts.

Two further steps were tried for that, and undone. With figures of 12 digits the last still takes 3,280 bytes, where 2,744 fit, and 1,700 without them.

- One colour for each host was still too large, and lost the hosts' colours.
- With every edge of the bars and tiles between macroblocks it took 2,860 to 3,100 bytes, and the bars' ends were too far off.
