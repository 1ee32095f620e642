# A styled bridge was larger than its share

- **Found by** a model-made test of real video.
- **Showed:** `bridge.landscape3` with a style took up to 775 bytes, where 8% of 300 kbit/s are 750.
- **Cause:** the last step of the ladder still had the style's ground and colours, and was sent whether or not it fitted.
- **Fix,** from codec version 6 on: below it come short grey bars of whole macroblocks in a corner of a black picture.
- **A first attempt** only left the style out and halved the bars' height. That still took up to 861 bytes, as the bars' coloured ends are dear. Grey bars at the top took up to 834, and across the bottom 763.
- **Test:** `Bridge.NoStyleTakesTheLargestSizesOverTheirShare`.
- **Cost:** those bridges have no colours. Players do not show bridges.
