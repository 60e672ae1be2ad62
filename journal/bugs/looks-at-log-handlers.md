# Looks at a log handler's work came too early

**Found by** a model-run review of earlier fixes.

**How it showed.** A global list that a handler fills was read before the records came. `type(handler)` was not its
class. A log file left for Python to close lacked its last line.

**Cause.** Only a handler's own attributes were watched, by a subclass. Tessel keeps handlers, and so their files.

**Fix.** A use of a variable that an `emit` in the same file changes waits. `type` gives the own class. The file of a
removed handler is flushed before a look at it.

**Test.** `handler-collects-into-globals` and the next two in `tests/script/cases/side_effects.txt`.

**Cost.** Those waits.
