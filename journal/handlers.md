# Which handler gets a task's exception

**The problem.** A call waited only if a `try` was around it with no loop between. Otherwise its exception came out at the
first use, wherever that was. A user's blow-up skipped the `try` around its years and landed in the one around the
diagnostics: `nan` for `1e6`, with status 0. Three guesses from the source stood behind this: names such as `suppress` and
`retry` for managers that catch, "no loop between", and which variables a handler reads after a loop has run on.

## Options

| Option | Verdict |
| --- | --- |
| Run on, wait at the block's end, and stop if a call has failed | Parallel, but every caught failure becomes a refusal, unless something says that the handler does not mind. That was the third guess. |
| The same only for handlers that exit or raise again | They print the member and the year, which have run on. |
| A call waits if anything on the stack could catch | Chosen. It is always right, and needs no block's end. |

The other half is that **a late exception is caught by nothing**. A call that did not wait had no handler, so line by line the
script has ended. `tessel.sync` and `tessel.barrier` still hand it to a `try`, as promised. Any other use passes the
handlers by. So a wrong judgement of a manager makes a run stop, and never go on with another answer.

## What could catch

- Clauses come from each frame's exception table, which libraries and `exec` text have too. A library's clause that can only raise
  again does not count, nor does one for `KeyboardInterrupt`.
- A `with` is judged by the manager that is really there, read from the frame's value stack. Rewriting `with` statements would
  have missed libraries' frames. Counting every `with` would make a loop inside `with open(log)` serial.
- A generator's manager is judged by where its generator is paused, and an `ExitStack` by what it holds at the call.
- Compiled `__exit__` methods are taken not to swallow. One that does ends in a stop.
- Python's own catching was at first left to end in a stop too. But `list(x)`, with a task in `__getitem__`, never saw its `IndexError`,
  and made a million calls. So properties and such methods count, unless their caller is at a plain `a.b` or `a[b]`.
- `finally` does not count. It may run after later lines have, as the stated limit says.
- Click's own handlers would have made every Click program serial, with no remedy. So a library that the script's last statement
  calls counts only if it goes on after any `Exception`, as a retrying decorator does. Hydra does too, and so its calls wait.

A loop that now waited showed an older fault: a task that raised inside `total.append(1 / x)` left its accumulator failed for good.

## Cost

`try: main() except Exception:` makes a whole run serial, and so does a thread, whose exceptions Python catches. A notice names the
handler's line.

Each call now looks at the stack. The script's CPU time for a plain call, in µs, on a machine at a load of 90, with 0.3.2 and this in turn:

| | 0.3.2 | Now |
| --- | --- | --- |
| In a function's loop | 5.3, 5.2, 6.7 | 6.9, 8.0, 5.4 |
| The same under `with open(...)` | 4.0, 4.1, 3.7 | 6.0, 6.4, 6.0 |
