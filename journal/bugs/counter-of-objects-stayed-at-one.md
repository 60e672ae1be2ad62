# Counts under the script's own objects stayed at one

**Found by.** A model-run tester, with `counter_of_objects_stays_at_one`.

**How it showed.** Each count was 1 for 3.

**Cause.** Each log had its own copy of the key, which equals only itself.

**Fix.** If an argument or a global that is used as a key is of that kind: the call runs as `ReadWrite`, so such calls
run one after another. A worker that logs any other such key raises `Unfit`. Keys that are only stored stay parallel.

**Test.** The case of that name in `tests/conformance/cases/accumulate.txt`.
