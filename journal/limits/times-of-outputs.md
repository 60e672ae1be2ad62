# The time of a pending file, and files of one tick

## A program or a library reads the time of another task's output

A task's own Python code [gets the script's time](../order-of-times.md). Its programs and installed libraries do not, since they read a time whether or not anyone wants it.

```python
import subprocess, sys, time
from pathlib import Path
import fsspec
from tessel import ReadFile, WriteFile, task


@task
def model(restart: WriteFile, seconds):
    time.sleep(seconds)
    Path(restart).write_text("1990")


def analyse(restart: ReadFile, seconds):
    time.sleep(seconds)
    words = subprocess.check_output(["ls", "--full-time", restart]).split()
    library = fsspec.filesystem("file", skip_instance_cache=True)
    return {"size": words[4], "mtime": words[6]}, library.info(restart)


seen = []
for member in range(4):
    model(f"restart{member}", 4 - member)
    seen.append(task(analyse)(f"restart{member}", 1 + member))
key = sys.argv[1]
print([a[key] == b[key] for a, b in zip(seen[3], analyse("restart3", 0))])
```

| Argument | Line by line | Tessel on four slots, one run |
| --- | --- | --- |
| `mtime`, the wrong one | `[True, True]` | `[False, False]` |
| `size`, its twin | `[True, True]` | `[True, True]` |

The two runs make the same calls, system calls and results. They differ in one key that the script looks up. Such twins are common: `stat` fills all fields,
Fortran's runtime calls it for each file that it opens, and xarray reads the time of each file that it opens in chunks.

Line by line, `restart3` is newer than `restart0`, which is written 4 s into the run. In parallel, `restart3` is read after 1 s. Its time is not yet known to anyone.

| Rule | What it does to the twin |
| --- | --- |
| The reader waits for all earlier calls | Each analysis waits for the last, so they are serial. |
| It runs again after them | Every model that reads a pending restart runs twice. |
| The script waits if the writer is the only pending one | An ensemble's first member looks just so, and after that wait so does the next. The models are serial. |
| Refuse a call that reads a made-up time | Refuses it. |
| Date each output at its call | Parallel, but a ten-hour job's outputs all show its first minute, and a test of a file's age is wrong instead. |
| Refuse once the script reads that file's time too | The twin reads it too. |

So `ls -t` or `make` cannot be told from a model, and the order of a program's *undeclared* files among its pending ones is not checked either.

The order of all times that one call reads in Python is checked, a library's too. The wrong script's result is the same in every run, and `--check` finds it.
A made-up time is still a reading of the node's clock. So a script that compares what two calls saw can differ between runs.

This proves nothing once all calls up to the writer are done, as with one writer or a chain. So the worker notes when each output was written.
The master sends that time to the script and with later calls, and both use it if it is in program order. It is in no version's bytes, so a remade
output is the same. No call runs again for it. It costs 8 bytes a version, a message for each unit that writes, and at times a tick's wait. It was not timed.

The two sides still differ in these cases. None has a proof, so `done_output_is_dated_again` is a wrong answer.

| Case | Why |
| --- | --- |
| The script writes a file, or syncs a later output, while the writer runs | The output has to be older than that, and the reader is not told. |
| An earlier call with files finished after the writer | The script moves the time past that call's, and the reader is not told. |
| The output is kept from an earlier run | The ledger has no times. |
| The script's disk or the node's has another clock, or whole seconds | Each side dates by its own. |
| A folder holds a file from before its last writer | Only the last writer's times are sent. |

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
