# The dashboard took a token that others could read

**Found by** a model-run tester, by reading.

**It showed as** a dashboard that served with a token file of mode 644, or one that another account had put there.

**Cause.** Only a file that the dashboard made itself was made private.

**Fix.** The token and the TLS key are refused if they are another's, or all can read them, or others can change them. A
group may read them, as Prometheus needs.

**Cost.** Such a file needs `chmod` after the upgrade.

**Test.** `tests/insight/test_dashboard.py`.
