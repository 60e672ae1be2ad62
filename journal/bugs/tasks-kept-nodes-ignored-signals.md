# Tasks ignored the signals that their node did

**Found by** a model-run tester (`tasks_keep_nodes_ignored_signals.sh`).

**It showed as** a program that outlived its task's SIGHUP, on nodes that `nohup` had started.

**Cause.** An ignored signal is inherited through `exec`.

**Fix.** A node that is not embedded gives such signals a handler that does nothing, which is not inherited.

**Cost.** A signal that the script itself inherited as ignored still does not reach a named cluster's tasks.

**Test.** `tests/sites/test_resources.py`.
