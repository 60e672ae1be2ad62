# A test of old journals raced with its own script

**Found by** a model-run tester (`test_a_run_that_died_unsealed_asks_first`).

**How it showed.** It failed 5 loaded runs of 44.

**Cause.** The script killed its children and then itself. In between, 0.3.2 could notice that its master had gone, and seal the
journal that the test wanted unsealed.

**Fix.** The script pauses itself at the same line, and the test kills the same processes in the same order. The assertions are
unchanged.

**Cost.** None is known.

**Test.** That test.
