# A listing missed the task's own old output

A task with a `WriteFile` listed that file's folder before it wrote. Line by line the last call's file is there, and here it was not, with status 0.
A generator of ensembles, written to try tours, met it in its eleventh script. It had nothing to do with tours.

A task that looks at such a path finds a stand-in, but only calls that name the path made one. A listing now makes the stand-ins of its folder too.

| Option | Verdict |
| --- | --- |
| Make every stand-in before the call | Nearly all tasks only write, and each would pay for a file that it then replaces. |
| Search the call's table at each listing | A walk of a large tree would take quadratic time. |
| **Mark the folder, and search only then** | Chosen. It is one more entry for a call that has an old file. |

The case is `a-listing-has-the-file-that-the-task-is-about-to-write` in `tests/files/cases/older-files.txt`.
