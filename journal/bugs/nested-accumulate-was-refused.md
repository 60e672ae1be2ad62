# `totals[name] += x` was refused for a dict of accumulators

**Found by.** A model-run tester, with `nested_accumulate_is_refused`.

**How it showed.** The task was said to look at an `Accumulate`.

**Cause.** The statement stores a new stand-in in the dict, which the task may only read.

**Fix.** The whole dict is then the accumulator. The calls stay parallel.

**Test.** The case of that name in `tests/conformance/cases/accumulate.txt`.
