# An import that a task did take made its calls serial

**Found by** a model-run tester, in the fix of [an untaken import](untaken-import-ran.md).

**How it showed.** A task imported `model` after an `if`, and that module called `check(K)` or `OUT.mkdir()` of another. The
run started again, with those calls in the script.

**Cause.** Whether an import changes another module was judged by its text, and any call counted. The same pattern missed
`chosen = choose(3.7)`.

**Fix.** The pattern is gone. An import counts as sure if no way to a return skips it, so a guard that raises, or a loop before
it, makes no difference. For any other, the script imports the module, and compares the other modules' globals, containers,
classes and instances before and after, and libraries' objects among them by their pickles. Any change is `Unfit`. Putting the
entries back and going on was rejected, since the import may have done more than that.

**A first mistake.** At first only a replaced entry of a dict or an instance counted, so that registries stayed parallel. A
model-run tester showed wrong answers that the pattern had caught: a `SimpleNamespace`, slots, a new key, a list's item. Nothing
tells a new setting from a registration, or from a cache that is filled.

**A second.** The same tester saw the script peak at 3 GB for a mapped file of 1 GB. Pickles now stream into the checksum, and
leave mapped arrays out.

**Test.** `tests/values/test_overriding.py`, and `taken-import-only-uses-another-module` and
`untaken-import-would-set-a-value-by-a-function` in `tests/values/cases/unnamed.txt`.

**Cost.** If an import that a task may skip changes another module, all calls run in the script, whether or not one takes it:
`optional_import_that_registers_is_serial`. Such an import pickles the other modules' arrays twice, once in a run.

**Left.** A change inside a library's object that has no pickle, or in the library, and an import that only an
exception skips: `module_is_imported_too_early`.

**Why the cost stays.** Whether a call takes the import is known only once it has run, and by then the script has gone on without
the registration, or with it. Importing at the call, as 0.4.0 did, is wrong if no call takes it. Importing in a fork first would
save the restart, but those calls would still be serial. Neither was built.
