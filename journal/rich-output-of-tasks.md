# A task's figures and tables in a notebook

**The problem.** A task's `plt.show()` printed `Figure(640x480)`, and its bare `display` raised `NameError`. Workers inherit the kernel's inline backend, but have no shell to publish to.

| Option | Verdict |
| --- | --- |
| Send the figure, and let the script's shell display it | It would be drawn with the script's `rcParams` of a later moment, on another thread, and one at a time. |
| A real IPython shell in each worker | It replaces `__main__`, opens a history file, and changes what libraries such as tqdm do. |
| **A stand-in shell, only while `display` runs** | Chosen. IPython's own code formats, and each result is an event among what the task prints. |

The figure formats reach workers as a table of state, which sends nothing while they are the usual ones. So calls keep their fingerprints.
The tests run the same cells with plain functions and with tasks, in real kernels, and compare the PNG bytes and their order.

Three wrong guesses showed there:

- The cell's own `display` did not wait for its turn, since flushing `sys.stdout` does not. It is now queued, and so does not wait at all.
- A worker can have a real shell: `set_matplotlib_formats` makes one when the script's call of it is replayed there. The stand-in takes its place too.
- Workers kept the inline backend after the script had chosen Agg, so their `show` closed figures that line by line stay open. The choice now reaches them.
