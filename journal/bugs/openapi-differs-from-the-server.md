# `openapi.json` forbade `await_sign_off`, and gave 64-bit times no width

- **Found by** model-made tests of matches and of third-party tools.
- **Showed:** the description did not allow a key that the server takes, and left a generator to take 32 bits for times.
- **Cause:** tests checked only the keys that their own calls used.
- **Fix:** the description has the key and the widths.
- **Tests:** `Described.*`. All three were later seen to fail with the earlier description.
- **Cost:** none.
