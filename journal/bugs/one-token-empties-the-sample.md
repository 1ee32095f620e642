# One token emptied the sample, and forced a close

- **Found by** a model-made test of the timed close.
- **Showed:** 3,000 Joins and Leaves just after zero, and four silent sockets at an idle edge, made a close 64 s late and `forced`.
- **Cause:** each Join counted as a further name, so the sample was halved until it had nobody. And an edge took itself for deaf by its sockets.
- **Fix:** both go by names, and deafness by one name across battles. So do the small crowd's pings, the sign that an edge is behind, and a sample's weights.
- **Test:** sim: `OneName.ShrinksNoSample*`, `OneName.MakesNoEdgeSeemDeaf*`, `RandomCloses.EndAlikeWhateverOneTokenSends`.
