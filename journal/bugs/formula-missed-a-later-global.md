# A formula misses a global that is set later

**Found by** a model-run tester. It is still open: `formula_misses_later_global`.

**How it shows.** `fit("1"); SCALE = 3; fit("2 * SCALE")` meets a `NameError` in a library, which the task catches.

**Cause.** The names of the globals that a worker lacks are listed when a task's code is sent, and a new global does not send it anew.

**The attempt.** 128ed0df also listed each name that the running module's code assigns to, and the entry passed. A model-run tester then showed
plain scripts that it made start again and run serially. In one, a task used a formula and then `query` on a column `x`, and the script's
later plotting code said `x = ...`. pandas touched the stand-in for `x`. That is far likelier than the bug, so it was undone.

Sending the code anew for each new global was rejected on reading: each of `a = f(1); b = f(2)` would be a new kind, with all its constants.

The same script is serial without that change too, if `x` is set before the calls, and 0.4.0 ran it on workers: `column_named_as_a_global_is_serial`. No fix was run.
