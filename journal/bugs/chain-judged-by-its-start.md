# `tessel why` named the wrong kind of chain

**Found by** repeating the tests of `tessel why` on a busy machine.

**How it showed.** For `add(total, work())` in a loop, it blamed a chain of results, and so did not advise `Accumulate`.

**Cause.** A chain was judged by the link after its oldest unfinished task. While that task was the first `work`, the link
was the one that reads a result.

**Fix.** From a chain's first task, the link after next is judged.

**Test.** `test_a_chain_is_not_judged_by_the_task_that_it_starts_from`, in `tests/insight/test_why.py`.

**Cost.** None.
