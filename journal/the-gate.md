# The gate

A future must become its value before `is`, `type` or compiled code sees it, so the user's code is
rewritten. Times are for CPython 3.11 on a busy machine.

## The first gate changed plain code

`noise.draw + base` drew twice, in a script with no task. To learn whether a list of futures on the
right of an operator was being joined or handed to a library, the gate needed the left operand, and
it got it by evaluating its text again. Reading for the same kind found more: `a.b.resize()` and a
library's setter evaluated their owner twice; the search of arguments ran the user's `__iter__`,
`__getattr__` and a metaclass's `__hash__`; every iterator reached a library as a `map`; a store
into a library's object had a frame of ours in it; a method call that spans lines reported the first;
and a sum of 400 terms overflowed the rewriter's recursion. It also made the script's own Python 5 to
9 times slower, as most hooks were Python functions.

One rule replaced the special cases: **a hook gives a plain value back as it is, and the interpreter
still does the operation.** Python code of ours runs only once C has found a stand-in.

## The form of a hook

| Form, for `a + b` on floats (plain: 10.7 ns) | ns | Verdict |
| --- | --- | --- |
| `a + gate.hook(b)`, through a global | 20.7 | The old form. Needs a name in every namespace |
| `a + hook(b)`, a constant | 15.5 | Sees one operand |
| `hook[a] + hook[b]` | 18.1 | Neither sees the other |
| `pair(a, b) + second()` | 24.0 | A call checks for signals and other threads |
| `pair[a, b] + -pair` | 32.9 | |
| **`pair[a:b] + -pair`** | 26.7 | Chosen |
| `add(a, b)`, with the operator in C | Not built | See below |

- The operator has to stay the interpreter's. NumPy reuses a temporary operand only if the
  interpreter called it, and the result then has that operand's layout, which changes later sums.
  `s += text` is linear only there, too.
- A subscript is 3 ns dearer than a call, but gives no other thread a turn. `self.count += step` is in
  practice atomic since 3.10, and scripts lean on that. It also shows in no profile.
- Hooks are constants of the code, put in after compiling. That saves 5 ns each, and a function now
  works with other globals. The price is that `marshal` refuses rewritten code; `pickle` takes it.
  The placeholder is a frozenset, since the compiler folds `"text"[-1]` and `-1j`.
- `x[i] += v` has no expression for its left operand. Hidden temporaries would show in `locals()`, so
  one small C object plays the container and then the item.

A call is `callee[f](x)`. The user's own functions come back as they are, so recursion 50,000 deep
still works (`gate(f, x)()`, the very first form, crashed 3.11). Others get a C wrapper, which adds no
frame, so `finish(...)()` could go. It searches arguments as the collector does, by `tp_traverse`,
and keeps facts about classes by address.

| A script's own loops, times plain Python | Arithmetic and calls | Small objects |
| --- | --- | --- |
| 0.2.0 | 6.8 | 5.9 |
| These hooks | 1.4 | 1.1 |
| With lifting, on an idle machine | 1.8 | 1.8 |

The first two rows are single runs in turn on a busy machine, and may flatter it. An earlier trial had predicted 1.4 and 2.0, with hooks found through a
global; an empty C gate in the old form gave 1.7 and 2.1. Two copies of each statement, chosen by whether
any future is alive, gave 1.03, but only for set-up code.

### Leaving hooks out

What is left is about 10 ns a hook, and 35 for the two that surround an operator, against 12 for the operator
itself. C cannot shrink that: it is the interpreter's dispatch, and the loss of its specialised calls. So the
only gain is to have fewer. A literal number never had a hook, and `numbers.py` extends that to local variables
that are only ever assigned numbers, such as counters from `range`.

| `python -m bench own-python`, times plain Python | Before | With `numbers.py` |
| --- | --- | --- |
| Arithmetic and built-in calls | 1.8 | 1.0 |
| Building names and counting them in a dict | | 1.6 |
| Small objects | 1.8 | 1.8 |
| Arithmetic on the items of lists | | 2.4 |

The first row is the loop that the analysis was written for, so the other three were added to show where it does
not help. Globals are left out because any module can assign to them, and arguments because a caller may pass a
future. Checking arguments once, on entry to a second copy of the function, would cover `objects` no better, since
attributes and items can hold futures too.

## Checking it on other people's code

`tests/rewriting/foreign.py` runs a suite with and without the rewriter, and compares each outcome.
About 42,000 tests were run so: 70 modules of CPython's own, and parts of NumPy, SciPy and pandas, with the
library rewritten too or only its tests. The project's own 1,100 scripts had passed, and these found
five more faults: a subclass of built-in methods crashed the gate (`pattern.search`), the loader's frame
took the blame for an import's warning, `compile` refused an `__index__` for its flags, `filter` came
back as a `map`, and a million nested iterators took quadratic time.

Five tests still differ, and none by a value: one counts the collector's objects, one wants
`f(*args)` to pass the very tuple on, and in three pandas counts references to warn of a chained
`inplace=True`, and does not warn. A `map` of a user's function still reaches a library as another `map`.

## Wrong guesses

- Skipping the gate until the first task call seemed free. But in `sum(f(x) for x in xs)` the first
  call happens inside the generator, after the gate has let it pass. So generators are noted, and
  it is the yield that syncs.
- Searching all that an argument leads to made `queue.put(node)` cost the whole graph. The gate
  enters at most 100 objects inside other objects. An explicit sync enters all.

Tasks always run the original code, which is found again by name and position in a second compilation.

## Plain `python script.py`

| Option | Verdict |
| --- | --- |
| Start again under `tessel run` | Runs earlier lines twice. Kept only to fix the hash seed, when those lines are imports of libraries. |
| Run the rest of the script inside the import | Holds the import lock for the whole run, and fails when a module of the user's is the importer. |
| **Take over from a trace function at the script's next statement** | Chosen. Functions that exist by then get rewritten code. |

A function that is already running cannot be rewritten. A notice alone left `f is None` wrong there,
so its calls wait and return plain values.

## `try` around a call

This rule has been [replaced](handlers.md).

Waiting at every call under any `try` is always right, but one `try` around `main()` would make a run
serial. Never waiting turns `try: f(x) except ValueError` into an error. So a call waits only if no
loop lies between it and the `try`, and otherwise an unseen exception ends the run and says how to
catch it.

## Code as text

`exec` and `eval` get gated code, with the original of each function in it kept for workers. `compile`
returns plain code, which a script may store, and its text is remembered until `exec` meets it. Text
that runs in a namespace of its own is left alone, since the gate's name would show there: its
arguments are synced, and its calls wait.
