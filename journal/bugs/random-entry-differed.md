# A cached function that is not repeatable had another value in each process

**Found by** a model-run tester, with `cached_random_value_differs_by_process`.

**It showed as** members that each used other random weights, with status 0.

**Cause.** Two fills of one entry were excused if they had the same sources, so that a handle or an id in a value stops nothing.

**Fix.** Each fill also has a digest of its numbers: its arrays and lists of numbers, or a lone float. If those differ, the run is
refused, and says to call the function in the script first. Sending every entry whose fill drew random bytes was rejected: opening
a dataset draws some, so plain loaders would travel with each call.

**Cost.** One more pass over each new entry. The refusal comes where the right answer would be better. A lone id or integer that
differs is not refused, since it cannot be told from a handle.

**Test.** The last three cases of `tests/residue/cases/fills.txt`.

**Wrong guess.** Arrays inside libraries' objects, and tuples of numbers, counted at first. A model-run tester's `cached_fit_keeps_its_timings`
showed that this refused a cached `GridSearchCV`, and `return mean, elapsed`. Neither counts now, so a random frame passes too.
