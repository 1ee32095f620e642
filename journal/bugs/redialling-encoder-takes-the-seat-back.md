# An encoder that dialled again took the seat back from a later device

- **Found by** a model-made test of the clients and connectors.
- **Showed:** a host left her encoder running and went live on another device. The encoder was displaced, dialled again, and put the unattended camera on air. It was shown with ffmpeg.
- **Cause:** the device that went live last wins, and a new dial looked like her own new start.
- **Fix:** for 30 s the desks know that an encoder with that token, protocol and IP address was displaced. Its next dial, at any node, yields to a device that is sending. It then stays connected, so it does not dial again, and a later dial is her own.
- **Test:** `tests/bugs/hosts/redialling-encoder-takes-the-seat-back.py`.
- **Cost:** a host who goes back to her encoder within 30 s, while her other device still sends, has to start it twice.

These lost on paper:

- Refusing redials until they stop. OBS's waits grow to minutes, so no silence shows that it has stopped.
- Never disconnecting a displaced encoder. She would not be told that it is off the air.
- Putting the encoder on air once the later device stops. Her tap on Stop would air the unattended camera.

Still open: an encoder whose connection breaks once more, or was broken when she changed devices, comes back as a new choice.
