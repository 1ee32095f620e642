# A member that was slow twice led no log for two minutes

- **Found by** a model that read the documents.
- **Showed:** the manual promised work within a minute of a recovery, and also stated two minutes after a relapse. The code did the second.
- **Cause:** the longer rest was chosen without that promise in view.
- **Fix:** it lasts 55 s.
- **Test:** `ASlowMembersRest.*`, and `ASlowMember.LeadsAgainOnlyOnceItHasItsCoreAndRestsLongerEachTime`, which had demanded the two minutes.
- **Cost:** a machine that is too slow to lead, and shows that only when it leads, is tried twice as often.
