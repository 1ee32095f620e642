# A viewer in line was not told of the battle's end or take-down

- **Found by** a model-made trial of the pages. The player said "You will get in" for 63 to 82 s more.
- **Cause:** a ticket did not know its battle.
- **Fix:** it holds the battle, so a ban closes the socket, and the end or a take-down calls the viewer within 5 s. The answer to its Join then tells it, which works for older clients too.
- **Test:** `InLine.ViewersLearnOfTheEnd` and `InLine.ViewersLearnOfATakeDown`.
