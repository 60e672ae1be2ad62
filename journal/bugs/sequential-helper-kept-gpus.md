# Under `--sequential`, a helper in its own session kept the first call's GPUs

**Found by** a model-run review of the code.

**It showed as** a run that went on with that helper, where one in the same session is refused.

**Cause.** Other sessions were taken for a cluster's.

**Fix.** All processes that a call with `gpus` leaves count as helpers.

**Cost.** Each such call lists the script's processes twice more.

**Still open.** `sequential_cache_keeps_gpus`: Python code that remembers the variable. Refusing every call whose devices are not
the script's was tried, and stopped the correct script in `test_programs_see_their_calls_devices`.

**Test.** `in-its-own-session`, in `tests/sites/test_gpus_in_script.py`.
