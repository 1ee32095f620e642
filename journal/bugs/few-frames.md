# `host` failed on videos with few frames

- **Found by** a model-made test of the clients, and of failures known from other servers.
- **Showed:** a song with a cover fed nothing and could not be stopped. Slides lost their sound. A screen at one frame a second became a placeholder.
- **Cause:** sound was decoded as far as video was read ahead, and its queue was cleared when long. A file's last frame had the usual length. A live take waited for frames that the decoder held back.
- **Fix:** sound waits as packets until it is due. Long frames come in parts, and the last lasts as long as the sound. A take that has waited 0.75 s for a sender who is still there repeats the picture.
- **Test:** `VideoFileTest.FewPicturesOrOnlyACoverKeepTheirSound` and `FedStream.ASenderThatRestsKeepsItsPicture`.
- **Cost:** such a repeat is silent, and a slow sender's picture stays about six frames late.
