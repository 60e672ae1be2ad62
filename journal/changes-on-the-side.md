# A task's change inside a library stops the job only if it is read

## The problem

A worker sees each change that a task leaves in a library. `purposes.is_callers` read the library's source, and stopped the job if
the store looked like a setter's. Plain tasks were stopped for writing Zarr 2, saving a `.mat` file or showing a progress bar.

We ran about 7,300 docstring examples of 14 libraries under that test. It named 30 places. By our reading about eight were settings.
The rest were flags, counts, traces and scratch space. Even "stores its own parameter" held for many of those.

## Options

| Option | Why not |
| --- | --- |
| Better patterns | No feature of a store parted the two groups. |
| Carry every change to the script | Half a lazy start is harmful: numcodecs' flag can travel, and its lock cannot. The script has also run ahead by then. |
| Treat the changes as residue | Scratch space differs after each call, so each would run twice. It says nothing of the script. |
| Only trials | The script's own reads would become wrong answers. |
| Hook the key in the dict | It sees nothing from before the change is known. |

## The choice

The change stays in its worker. The source now only says which changes are watched. Two observations can stop the job:

- A trial. The first call to change a place joins the kept worker's calls. Each function that has had its trials, and has been
  called since, is tried again.
- A read. The interpreter's warm-up counters say whether a code object has ever run, also before anybody asked. So the script, and
  each worker that has heard of the place, tests the functions that read it without making it. The user's own naming of it counts too.
  The script is excused if it has come to the same flag, text or definition by itself, as with a lazy import (`lazy_import_is_a_setting`).

A compiled setting with a getter, a public option that no code names, and a library that some task is expected to set up still
stop at once. So does a call that cannot be tried, if the place has readers and calls follow.

A first version took any function that stores into the place for its maker, and excused a reader for good once it had run in a task
that made the change. Both let `solve(tolerance=None)` silently miss the last caller's option. Now a maker must store under no
condition, and workers give the functions cold code after each task, so that each call's reads show.

## What it cannot tell

- A reader that ran only before the call counts too. So does one inside a routine that overwrites the place (`script_shares_scratch_with_tasks`).
- A read by compiled code or a computed name is seen only by trials (`hidden_read_of_setting_is_missed`, which 0.4.0 refused). So is a read by a call that also stores there, or
  that began in another worker before the change was known.

## The same test for private state: a failed attempt

We tried watching the readers of *every* place that a task touches, caches included, to end `library_keeps_private_state`.

| Docstring examples | Places that are not watched today | Of those, with a reader that ran |
| --- | --- | --- |
| SciPy, 308 | 10 | 0 |
| pandas, 36 | 2 | 2 |
| xarray, 441 | 13 | 5 |
| astropy, 79 | 39 | 28 |

So it would stop scripts that use pandas, xarray or astropy beside their tasks. It would still miss the listed script, whose reader
also fills the cache. It was not kept. The static half does serve [a resume](bugs/resume-kept-a-reader-of-a-whole-cache.md).

It cannot reach four other open bugs. We reread their rules, and built nothing:

- `library_state_gets_no_trial`, `remade_handle_loses_private_state`: the state is inside SQLite. The only rule left makes every ensemble with a cached connection serial.
- `package_reads_models_buffer`: the reader is compiled, and its twin is `np.dot` with a site's BLAS.
- `property_missed_by_address`: filling the property as the task retires would come too late, since the script reads before any sync.
