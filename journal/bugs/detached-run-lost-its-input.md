# A detached run lost its input

**Found by** a model-run tester (`detached_run_loses_its_input.sh`).

**It showed as** a sum of 0 and status 0 from `tessel run --detach study.py < members.txt`.

**Cause.** The run always got `/dev/null`, and no other descriptor.

**Fix.** It gets standard input and every inherited descriptor, but for terminals and copies of the login's output.

**Cost.** None.

**Test.** `tests/cluster/test_demand_options.py`.
