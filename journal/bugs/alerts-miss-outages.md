# The shipped alerts missed a dead machine and short outages, and the dashboard tripled a figure

**Found by** a model-made test of the operator's tools.

**How it showed.** The only ingest machine died without an alert. An outage of 50 s did not page. Four waiting results showed as 12.

**Cause.** Silent machines left the targets before `NodeDown` fired. Rules were judged once a minute. Every member reports its cell's results.

**Fix.** Silent machines that were to stay remain targets, and `RoleHasNoNode` pages. The group is judged every 5 s. Members have a `cell` label. With Prometheus 2.42 the alerts then came after 29 s and 11 s.

**Test.** `Recipes.JudgeAlertsAsOftenAsTheirShortestWait`, and by hand `tests/packaging/alerts.test.yml`.
