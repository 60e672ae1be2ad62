# Log an `Accumulate` only where that is shown to be right

**Problem.** Testers had eleven scripts in which a log did not mean what the task's own update means. Each fix so far had taught the
recorder one more way to be looked at, and it cannot see `is`, a `try`, or what a method does.

**Decision.** `usercode/declared/sums.py` proves from the text that each use of the argument is an update. `accumulators.py` checks
the call's values. Any other call runs as `ReadWrite`, and its line is named. The proof shares its handling of names with that of `Write`.
Looks used to be refused, and now give the right answer. Calls inside a `try` wait anyway, so they are `ReadWrite` too. That removed the
mending of a failed call's log, and the recorder's reading of bytecode.

## When an update raises

| Option | Outcome |
| --- | --- |
| Date a replay's failure by its log's call | Later output and files are out by then. Holding them back would keep the files of a job with under 32 calls until its end. |
| Replay each log at once | Right, but for the rest of the task itself. 10,000 empty calls on 3 busy cores took 4.6 s for 2.5 s (an array), 4.8 s for 3.9 s (a dict of arrays) and 4.5 s for 3.6 s (a `Counter`), in one run each. Large arrays could not be split. |
| Try the update in the task, on a *shadow* with the accumulator's form | Exact, and batches stay. But the script knows the form only of a numeric array, or of a container that is only added to. |

The third is used where it can be, and otherwise the second. So in a dict of sums, the task's own later lines still run after an
update that fails. That stays open: the only cure found is to run all such calls one after another.

Both change fingerprints. A job that takes an earlier release's results keeps that release's batches and has no shadows, since its logs are
freed and all its work would run again. It keeps the late errors too.

**Not tried.** Finding methods of the user's by name, in all classes. Any `Model.update` would have made `counts.update(x)` serial.
