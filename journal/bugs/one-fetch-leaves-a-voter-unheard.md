# One fetched segment made a second, unheard voter

- **Found by** a model-made test of [visits](../visits.md), which had caused it.
- **Showed:** five pages that showed a preview and then joined were ten voters, five of them unheard.
- **Cause:** a fetch began a run that no Echo could clear.
- **Fix:** fetches without a visit, at one edge and for under a second, belong to a socket of the same name.
- **Test:** `OwnWord.OnASocketAlsoEndsAFetchWithItsToken`, and `OwnWord.OnASocketSaysNothingOfADeviceThatWatchesOverHttp` for the limit.
- **Cost:** a second device with that name and no visit is not counted if it is cut off within its first second. It sends the same requests as a preview.
- **The first fix** also took a fetch for the preview of a socket that had already left. A model-made test lost three votes with 0 unheard by that. The socket must now be there afterwards (`OwnWord.OnASocketSaysNothingOfALaterFetch`).
