# The time of a pending file, and files of one tick

## A task reads the time of another task's output

```python
import os, sys, time
from pathlib import Path
from tessel import ReadFile, WriteFile, task


@task
def model(restart: WriteFile, seconds):
    time.sleep(seconds)
    Path(restart).write_text("1990")


@task
def analyse(restart: ReadFile, seconds):
    time.sleep(seconds)
    return os.path.getmtime(restart)


Path("namelist").touch()
seen = []
for member in range(4):
    model(f"restart{member}", 4 - member)
    seen.append(analyse(f"restart{member}", 1 + member))
first, last = os.path.getmtime("namelist"), os.path.getmtime("restart3")
print(seen[3] == last if sys.argv[1] == "wrong" else seen[3] > first)
```

| Argument | Line by line | Tessel on four slots, three runs |
| --- | --- | --- |
| `wrong` | `True`, 21 s | `False`, 7 to 8 s |
| `twin` | `True`, 21 s | `True`, 7 to 8 s |

Line by line, `restart3` is newer than `restart0`, which is written 4 s into the run. In parallel, `restart3` is read after 1 s. Its time is not yet known to anyone.

| Rule | What it does to the twin |
| --- | --- |
| The reader waits for all earlier calls, or runs again after them | Each analysis waits for the last, so they are serial. |
| Refuse a call that reads a made-up time | Refuses it, with `max(files, key=getmtime)`, `tarfile` and `zipfile`. |
| Date each output at its call | Parallel, but a ten-hour job's outputs all show its first minute, and a test of a file's age is wrong instead. |
| Refuse once the script reads that file's time too | The twin reads it too. |

The two runs make the same calls, system calls and results. They differ in one comparison of two floats. A program shows still less: `stat` fills all fields,
and Fortran's runtime calls it for each file that it opens. So `ls -t` or `make` cannot be told from a model, and the order of a program's *undeclared* files
among its pending ones is not checked. Every model that reads a pending restart, and a namelist that the script wrote after it, would run twice and in turn.

What can be observed is taken: [the order of all times that one call reads in Python](../order-of-times.md). The wrong script's result is the same in every
run, and `--check` finds it. A made-up time is still a reading of the node's clock. So a script that compares what two calls saw can differ between runs.

## Whole seconds

Twelve tasks of 1.1 s leave twelve different seconds on Lustre line by line. On four slots the run takes about 4 s, and its outputs share seconds.

Line by line has no one answer here: which outputs share a second depends on how fast the tasks run. Ours is the one that it gives with faster tasks, since
times are never reversed. The exception is a task that sleeps, as those of `files_of_one_tick_out_of_order` do. Twelve seconds need a run of eleven, or dates outside the run.

| Rule | What it does to a plain ensemble |
| --- | --- |
| Wait for the disk's next second | One output a second, on any number of nodes. |
| Date ahead | 100,000 outputs reach a day into the future. `make` then misses the user's next edit, which is a worse wrong answer. |
| Do either only if the script's text has `getmtime`, as 0.3.2 did | A guess. Who will look after the run cannot be seen in it. |

During the run, the script, its programs and its tasks' Python code are shown the order in fractions of a second.
