# A `duration` for each call filled memory

**Found by.** A model-run tester, with `options_of_each_call_fill_memory`.

**How it showed.** Each new value took 10 to 20 kB until the job ended.

**Cause.** Each set of options is a kind of task, which all processes keep.

**Fix.** Past 100 variants of a task, durations are rounded to three digits. `memory` and `timeout` are limits, so they
are not, and stay an open bug.

**Test.** `test_a_duration_for_each_call_makes_few_tasks` in `tests/conformance/test_options.py`.
