# A script under `%run` saw futures

**Found by** a model-run test of values in memory.

**How it showed.** `result is not None` kept a failed member.

**Cause.** IPython compiles the file itself, without the gate.

**Fix.** In IPython, calls from code without the gate wait.

**Test.** `test_script_that_ipython_runs` in `tests/script/test_hosts.py`.

**Cost.** Such a script's calls run one at a time.
