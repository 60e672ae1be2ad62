# A pool's conversion in place was made twice on a resume (open)

**Found by** a model-run test of clients and connectors.

**Cause.** Forked children keep no journal.

**Tried.** No code. Children would have to ask the script to keep originals. That covers only `fork`, and undoing their updates but not their appends would break scripts that are right.

**Test.** `pool_converts_inputs_twice`, an expected failure.
