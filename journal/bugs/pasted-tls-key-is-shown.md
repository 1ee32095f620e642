# A private key that was pasted into the fleet file was logged

- **Found by** a model-made test of the front door.
- **Showed:** with the PEM text as `key`, the error quoted all of it: in the log, in `status` and on the admin port.
- **Cause:** errors about a file quote its path.
- **Fix:** every path in the fleet file is refused, by its line and unquoted, if it has PEM's dashes or a control character, or is 64 or more characters of base64.
- **Test:** server: `FleetFileTest.AKeyThatIsPastedInPlaceOfItsPathIsNotQuoted`.
- **Cost:** a relative path of that length needs a character that base64 lacks, such as the dot of `./`.
