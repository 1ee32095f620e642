# A webhook's post was given up beyond 100,000 waiting results

- **Found by** a model-made review of the documents.
- **Showed:** by reading, and in a test that demanded it: the oldest final was never posted.
- **Cause:** the list had to be bounded, and the bound dropped its oldest.
- **Fix:** the bound now holds back new battles. At 75,000 a shard gets no new IDs and its leader reports a fault, and at 100,000 it refuses creations.
- **Tests:** `WebhookBacklog.StopsNewBattlesAndGivesNoFinalUp`. Each was later seen to fail with the fix taken out.
- **Cost:** availability: a fleet whose webhook stays down for that many battles of every shard takes no more. It applies from format 10.
