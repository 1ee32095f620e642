# A lobby that was out of reach threw a host out of her running battle

- **Found by** a model-made test of the fix for a cut-off ingest node. No release had it.
- **Showed:** her node lost only the cell of a waiting lobby, and disconnected her 9 times in 30 s.
- **Cause:** any battle that was out of reach ended the whole stream.
- **Fix:** the node reads her other battles again, and lets her go only once none of them is voting.
- **Test:** `tests/bugs/hosts/cut-off-lobby-ends-her-stream.py`.
- **Cost:** a host with several battles moves a second later.
