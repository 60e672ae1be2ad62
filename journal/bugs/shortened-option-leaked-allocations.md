# A shortened option of sbatch leaked allocations

**Found by** a model-run tester (`shortened_option_leaks_allocations.sh`).

**It showed as** three allocations that stayed queued under `--max-nodes 1`, with `--job=ocean`.

**Cause.** sbatch takes the start of an option's name. Tessel matched only whole names, and finds its allocations by their
name.

**Fix.** It matches starts too, and repeats its own options after the user's.

**Cost.** None.

**Test.** `tests/cluster/test_demand_options.py`.
