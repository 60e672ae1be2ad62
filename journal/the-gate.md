# The gate

A future must become its value before `is`, `type` or compiled code sees it, so the user's code is
rewritten. Times are the best of 25 runs on CPython 3.11, on a busy machine where an empty call took
0.037 µs.

## The form of a call

The call must be made from the user's frame, or `logging`, `warnings` and `eval` see the wrong one.

| Form | A call of the user's own function | Recursion 50,000 deep |
| --- | --- | --- |
| `gate(f, x)()`, which returns a `partial` | 0.25 µs | Crashes 3.11; `RecursionError` on 3.12 |
| **`finish(callee(f)(x))()`** | 0.23 µs | Works, since the function is called directly |

A call of a library function costs 0.8 µs. A tight loop of arithmetic, `abs` and a dict store went
from 0.14 to 1.1 µs a turn, so the commonest numeric built-ins now pass unchecked. Tasks always run
the original code, which is found again by name and position in a second compilation.

Two wrong guesses:

- Skipping the gate until the first task call seemed free. But in `sum(f(x) for x in xs)` the first
  call happens inside the generator, after the gate has let it pass.
- Searching all that an argument leads to made `queue.put(node)` cost the whole graph. The gate now
  enters at most 100 objects inside other objects. An explicit sync enters all.

## Plain `python script.py`

| Option | Verdict |
| --- | --- |
| Start again under `tessel run` | Runs earlier lines twice. Kept only to fix the hash seed, when those lines are imports of libraries. |
| Run the rest of the script inside the import | Holds the import lock for the whole run, and fails when a module of the user's is the importer. |
| **Take over from a trace function at the script's next statement** | Chosen. Functions that exist by then get rewritten code. |

A function that is already running cannot be rewritten. A notice alone left `f is None` wrong there,
so its calls wait and return plain values.

## `try` around a call

Waiting at every call under any `try` is always right, but one `try` around `main()` would make a run
serial. Never waiting turns `try: f(x) except ValueError` into an error. So a call waits only if no
loop lies between it and the `try`, and otherwise an unseen exception ends the run and says how to
catch it.

## Code as text

`exec` and `eval` get gated code, with the original of each function in it kept for workers. `compile`
returns plain code, which a script may store, and its text is remembered until `exec` meets it. Text
that runs in a namespace of its own is left alone, since the gate's name would show there: its
arguments are synced, and its calls wait.
