# Calls that handed a module on waited for its lists

**Found by** a model-run tester, in the fix of [unnamed globals](library-asked-for-unnamed-global.md).

**How it showed.** A task called its own `step(cfg)`, and the script kept results or members in `cfg`. The ensemble was serial.

**Cause.** A module that is handed on travelled whole, so each call read the results of all earlier ones.

**Fix.** Only its constants travel, beside what the code names. Each other name gets a stand-in whose use is `Unfit`, so a
library that lists the module does not miss it. Functions count as others, since one may name the list of results.

**Test.** `test_calls_that_hand_a_module_on_do_not_wait_for_its_lists`, and `library-lists-a-module-that-is-handed-on` in
`tests/values/cases/unnamed.txt`.

A model-run tester then showed that `format` of a stand-in raised a plain `TypeError`. It is `Unfit` now, like `round` and other
conversions: `handed-modules-array-is-formatted`.

**Cost.** A line whose template reads a list or a dict of such a module runs in the script, unless the task names it.
