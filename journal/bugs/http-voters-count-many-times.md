# 30,000 voters on HTTP were stated as 164,901, most of them unheard

- **Found by** a model-made test of the core under faults.
- **Showed:** each request reached the next of ten edges, as behind the proxy recipes. All signed off, and nothing failed.
- **Cause:** a visit has a number at each edge, and only the names' entries tied those together. The roster drops names beyond 65,536, or beyond 262,144 entries.
- **Fix:** from format 12 on, edges report each HTTP number's visit, and the census joins the dropped names' numbers by that. Scaling the kept names' counts would have been an estimate, which can be too low.
- **Test:** sim: `HttpAudience.IsCountedOnceThoughTheRosterKeepsOnlySomeOfItsNames`.
- **Cost:** 16 bytes of the stage's memory for each visit and edge. Beyond 2 million of those in a battle, the count is too high again.
