# Operations on pending values gave other results than their lines

**Found by** a model-run test of scripts as scientists write them, which showed 14 such scripts that are right on 0.2.0.

**How it showed.** An operation on a pending value or path was [made a task](../lifting.md), and the script went on.

| Script | What happened |
| --- | --- |
| Writes a CSV row for each member, and the fifth fails | The four finished rows were lost. |
| `assert drift(year) < 1`, then marks the year as passed | Later years were marked, appended and committed to SQLite. |
| A logging filter or handler of the user's | It ran late, and stamped every line with the last member. |
| `print(frame())` in a wide terminal | Columns were dropped, since a worker has no terminal. |
| `days["dry"]` on a `defaultdict`; naming the index of `frame * 1000` | The change was lost. |
| `sum(results, [])`, unpacking a `zip`, a method of the user's named `to_csv`, `result.flags` | The run stopped. |
| Notebook cells | A failed check did not keep output from being deleted, and a typing error destroyed a variable. |

**Cause.** Two guesses. A future's class is unknown, so whether an operation only reads was guessed from its name. And
a line that may fail must come before all that the script does afterwards, of which only a list of effects was held back.

**Fix.** Such a line waits, as in 0.2.0. Operations on values are done in the script again. Those on paths are still
tasks, and the script waits for each, so its error comes at its line.

**Considered first.** Patching each row leaves both guesses. To remove the first, a worker must be able to decline an
operation after the script has built on it. To remove the second, the script must wait before any call that it cannot see
into, which is nearly every line of the loops that gained.

**Tried first.** Doing the operations on paths in the script too. Two of the random programs in `tests/programs/test_paths.py`
then stopped on a resume, and one test listed a renamed file twice: as tasks they are versions, which a resume finds again.

**Tests.** `tests/pending/cases/effects.txt`. The cases and random programs that compared such lines with the oracle stay.
Those that asserted that a loop does not wait now compare only its result, since it is meant to wait. The advice
for three kinds of wait that no longer exist went with its tests.

**Cost.** A loop that prints, adds or saves each member's result, or renames its files, runs its members one at a time, as it
did in 0.2.0. The run names the line. The `bench.realistic` ensembles are such loops; `docs/performance.md` has their figures.
The compiled example now handles its run directory in the task.
