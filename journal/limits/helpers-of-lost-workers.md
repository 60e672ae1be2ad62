# A helper whose worker is lost

A task leaves a thread that waits for a timer. Its worker is then killed.

```python
import os, sys, threading, time, tessel


def save():
    threading.Event().wait(8)
    if sys.argv[1] == "wrong":
        print("late", file=open("notes", "a"), flush=True)


@tessel.task
def start():
    threading.Thread(target=save, daemon=True).start()
    return os.getpid()


if (worker := tessel.sync(start())) != os.getpid():
    os.kill(worker, 9)
time.sleep(9)
```

| Argument | Line by line | Tessel, three runs |
| --- | --- | --- |
| `wrong` | `notes` is written | No file, and a notice that names the line |
| `twin` | No file | No file, and the same notice |

The twin's thread does what `tqdm`'s monitor does: it waits, and writes no file. Up to the kill, both make the same system calls.

| Rule | What it does to the twin |
| --- | --- |
| Stop the job when such a helper is lost | No job whose tasks have a progress bar survives the loss of a node. |
| Run the task that left it again | Repeats a done task, and starts its timer anew. A helper that had written would write twice. |
| Have the task's end wait for the helper | Waits for ever for a monitor. |

What a helper has already written is looked for every 50 ms. If it is then lost with a call, the job stops. That includes a log that the worker holds open, once the
helper's own count of written bytes has moved. A write in the last 50 ms is lost with only the notice. To announce each write first would not save it from a kill one instant
earlier, and a machine that is lost takes its unsent messages along.

The result depends on which workers are lost, so it varies between runs. `--check` loses none, and does not find it.
