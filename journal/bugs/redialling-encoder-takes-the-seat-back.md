# An encoder that dials again takes the seat back from a later device (open)

- **Found by** a model-made test of the clients and connectors.
- **Showed:** a host left her encoder running and went live on another device. The encoder was displaced, dialled again, and put the unattended camera on air. It was shown with ffmpeg.
- **Cause:** the device that went live last wins, and a new dial looks like her own new start.
- **Fix:** none was tried.
- **Test:** `tests/bugs/hosts/redialling-encoder-takes-the-seat-back.py`, which is expected to fail.
- **Cost:** none.
