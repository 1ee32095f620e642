# A finished recording lost its file's mode

**Found by** a model-made review.

**How it showed.** Read, and then shown by the test.

**Cause.** The copy with the index was a new file.

**Fix.** It gets the owner and mode before any picture.

**Test.** `ARecording.KeepsItsMode`.
