# Turning run-ahead on, and what it did not make needless

**Problem.** Run-ahead had passed [its gate](the-gate-for-run-ahead.md) on older code, but only a third of the other tests had ever met it.

## What the ordinary suite found

Five of 5,700 tests failed with it on. The gate could see none of them.

| Test | Cause | Now |
| --- | --- | --- |
| A library's lazy global | **A wrong answer.** A function's third call was the second to reach the library. A worker gives samples of its own first calls, which catches that, but gave none of attempts. | It gives them of its first attempts too. |
| Python's own tests of tracebacks | The clause around each function called Python to ask whether to catch. At the limit of recursion that raised a second error. | Outside a scout the clause only reads an attribute. |
| Plain arithmetic has no hook | `math.sin` counted as a possible task. | It does not. |
| Peak of stored scratch; `tessel cost` with no lost time | Both figures were true: attempts store, and one that ends at an untracked file is lost time. | Those two tests turn it off. |

A test that passes once may only have won its race with a scout. So the suite ran again with each spine forked at once, and given 0.4 s of head start. Two of 5,858 failed.
One expected advice on a wait, which is put off while there are scouts, and now turns them off. The other's own hook deadlocked in the thread that shows files.

**The notice that there are no scouts** came at the first wait in any loop. So a script with a thread was told that its loop was serial, though that only
collected results, and every user of an older kernel would have had the line in most runs. It now comes with the advice on a wait, once that has cost much.

## State that a wrong attempt leaves

A called function lowered a hard limit and set a handler, but only for arguments that the script never passed. Later calls found both.

| Option | Against |
| --- | --- |
| Retire a worker once its attempt is known to be wasted | That is known only when the script passes the place, and the worker has run other calls by then. Not built. |
| Keep calls off workers that have run attempts | Most results of such a loop are adopted attempts, which would still meet the state. Not built. |
| Adopt nothing that ran after a wasted attempt in its worker | Each wrong guess would void a wave. Not built. |
| **Retire it at once if the attempt has changed a limit, a handler or its priority** | Such a task gets a new worker for each attempt: 160 of 0.2 s on 16 slots took 3.3 s for 2.7, twice. Others pay nothing, since the worker compared those already. |

What compiled code changes unseen, only for arguments that the script never passes, can still stay behind. `docs/limits.md` says so.

## A loop that only collects results

Its first long wait loads the scouts' code, and may fork one in vain. Collecting 5,000 empty calls took 0.26 to 0.50 s, for 0.27 to 0.41 with run-ahead off, in four pairs of runs.
With the four cores overloaded, six pairs took 3.3 to 9.1 s, for 2.3 to 3.7. The first guess was that scouts were forked again and again, but a trace showed one
spine that never ended. Only the turns that it skipped counted as barren. Where the values were ready it fetched each of them, one at a time, beside the script, and the master served both.

A ready value now counts as a barren turn if no loop around has made a call, and otherwise as 1/32 of one, since a member may read many before its first call.
Waits in loops with no calls also no longer keep the script following each turn. These are seconds to collect, with the script's CPU seconds, from one run each on four
overloaded cores. The first result takes 0.3 s, so that a spine is forked, and the others are done.

| Results | Run-ahead off | Before | After |
| --- | --- | --- | --- |
| 5,000 | 0.74 (0.15) | 0.74 (0.22) | 0.63 (0.17) |
| 50,000, in a script that holds 1 GB | 2.14 (1.06) | 4.90 (1.68) | 2.72 (1.33) |

The spine now ends after 30 ms of CPU. A comprehension that only collects gets no spine at all.

## Other ways of avoiding a wait

The plan was to delete those that scouts replace. Each was switched off inside one script, with `stateless` tasks on 16 slots and four cores of a busy machine. These are
seconds for the loop, from one run each, with every answer checked.

| Way | Lines | Calls | With it | Scouts in its place | Neither |
| --- | --- | --- | --- | --- | --- |
| pandas' `apply` runs twice (`script/applying.py`) | 106 | 48 of 0.2 s | 0.72 | 1.09 | 10.6 |
| | | 2,000 empty | 2.17 | 8.21 | 19.9 |
| `sum` takes a whole generator (`script/exhausting.py`) | 134 | 48 of 0.2 s | 0.91 | 10.3 | 10.3 |
| | | 2,000 empty | 1.37 | 19.2 | 19.0 |
| A returned path is read from the source (`usercode/returned_paths.py`) | 113 | 48 of 0.2 s | 1.03 | 2.40 | 11.2 |
| | | 500 empty | 2.59 | 8.79 | 11.7 |
| A second loop's next values come early (`client/lookahead.py`) | 33 | 48 of 0.2 s | 0.73 | 0.70 | 0.69 |
| | | 2,000 empty | 0.91 | 2.58 | 1.23 |

**All stay.** Scouts are 1.5 to 4 times slower than the first and third, whose speed is documented. With no scouts those loops would be serial, and many
clusters' kernels are older than the jail needs. For `sum`, the run was only cut to one item, so its wait was still inside Tessel's own loop. Scouts might do better if that went too.

The rest of the list was not timed. Scouts themselves rest on lifted renames, and the hints and looks at undeclared files decide when a right script would otherwise be stopped.
