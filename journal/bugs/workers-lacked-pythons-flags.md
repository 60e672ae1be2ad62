# Workers lacked Python's `-O` and `-b`

**Found by** a model-run tester (`optimized_script_has_libraries_asserts`).

**How it showed.** Under `python -O`, a library's `assert` ran in a task.

**Cause.** Workers got the script's environment, and not its flags.

**Fix.** They start with `PYTHONOPTIMIZE` and `PYTHONUTF8` to match. `-b` has no variable, so under it calls run in the script.

**Cost.** A script under `-b` is serial.

**Test.** `test_task_has_pythons_flags`, in `tests/script/test_hosts.py`.
