# Calls that a library makes

**Problem.** A library needs a real value from each call, so it gets them one at a time. SciPy's
differential evolution took 10.5 s for 120 calls of 50 ms on 16 slots, even with a `workers=` written
as a list comprehension, since SciPy's wrapper stands between that and the task. With
`workers=tessel.map` the whole script takes 3.7 s. Both are on a machine with a load of 58 on 32 cores.

## `tessel.map`

- **Values or futures.** Always waiting makes a loop of maps serial. Never waiting surprises whoever
  maps a plain function for its effects, as with a process pool. So it gives futures only where a list
  comprehension would: `f` is a task, and no `try` or library is on the stack.
- **The first failure.** Line by line the later calls are never made. If the script catches it, their
  failures would end the run later, and their output would show. Both are dropped, and so are their
  undeclared files, as they retire. Calls that declare a write wait under a handler instead.
- **Libraries' wrappers** are copied for each call. SciPy's count their calls in an attribute, which
  is a change to a read argument, and they are written for process pools, which forget it too. The
  user's own callables are not copied, so a lost count is an error. A task found inside a wrapper
  lends its options, since `cores` decides the bits of a matrix product.
- `map` is not in `__all__`: `from tessel import *` would hide the built-in one.

emcee 3 gave the oracle's chain and blobs with `pool=tessel`. It is not among the tests' libraries.

## pandas' `apply`

Guessing the next calls from pandas' frames would start tasks that the script may never call. Giving
pandas futures gives a column of objects, with the wrong type and shape. But which calls `apply` and
`map` make does not depend on what they return. So the method runs twice: first with a function that
makes the call and returns None, then with one that hands out the values. Only pandas' code is repeated.
32 members of 0.5 s on 16 slots take 1.04 s, where serial is 16.

It is limited to a task, or a lambda that only calls one. Any other function might return the row that
pandas reuses, or be called for millions of rows with no task in it. Empty tables, `raw`, `engine`,
`by_row` and `result_type` take pandas' other paths, where it looks at a result early, and still wait.
