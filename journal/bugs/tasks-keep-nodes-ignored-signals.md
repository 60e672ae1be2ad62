# Tasks keep their node's ignored signals

**Found by** a model-run tester of the operator's tools.

**How it showed.** On nodes that `nohup` had started, a task's `SIGHUP` did not stop its program, which ended with 0 and
not -1. An ignored `SIGQUIT` reaches programs too.

**Cause,** from reading. `_portable` in `ambient/signals.py` sends nothing for a signal that the script has left as it
inherited it, so the worker keeps what it inherited itself.

**Open.** `tests/open_bugs/scripts/tasks_keep_nodes_ignored_signals.sh` shows it.
