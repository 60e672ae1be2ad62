# `--check` reported a task's update of a property that a task had filled

**Found by** a model-run tester (`check_reports_update_of_property`).

**How it showed.** A script that runs rightly had a fault.

**Cause.** The second call found the property filled, as if by the script.

**Fix.** The check remembers what tasks have filled, and does not look into that.

**Cost.** `--check` keeps those values until it ends.

**Test.** `tests/residue/test_check.py`.
