# Attempts to break the rules of 0.4.0

Six general rules replaced guesses in 0.4.0. Their tests came from their authors, so a tester who had written none of the code tried
106 new scripts on them. The tester was a language model, and no scientist: the scripts are its idea of what scientists write.

Each script ran line by line and under Tessel, on an embedded cluster of a busy machine. Output, exit status, and files' bytes, modes and
link counts were compared. Where they differed, 0.3.2 ran it too. A resume was stopped once, by an exception, `kill -9` or Ctrl-C.
Most scripts ran once, so a rare race would be missed. No node failed. Scripts that only narrowed a find down are not counted.

| Rule | Scripts | Same | Kinds |
| --- | --- | --- | --- |
| A failure reaches its handler | 10 | 8 | `suppress`, `ExitStack`, generators, retrying decorators, `except*`, asyncio, threads, SciPy's and pandas' callbacks |
| What a task leaves | 18 | 13 | Cached arrays, generators, data sets, solvers, figures and loggers; C and Fortran state; the environment |
| Libraries that nobody named | 18 | 15 | `decimal`, mpmath, SymPy, NetworkX, scikit-learn, Polars, Arrow, DuckDB, pint, SciPy |
| Temporary folders and caches | 22 | 19 | Fixed names, pipes, shared memory, pools, locks; joblib's, Numba's, pint's and Matplotlib's caches |
| Overwritten outputs | 7 | 5 | Modes, links, umask, partial writes, Fortran's direct access, five file formats |
| Resumes | 31 | 18 | Databases, maps, moved inputs, `--keep`, edits, failed tasks; what a user does between runs |

## Right on 0.3.2, and not now

| Script | What happened | Now |
| --- | --- | --- |
| A killed job's SQLite database, in WAL mode, is queried between runs | The resume doubled its rows, silently | Refused: `database_queried_between_runs` |
| `mpmath.nprint(mpmath.pi)` before a call | The call failed | Mended. Calls that use mpmath then run in the script |
| A file is added to a folder that the job made, even `.DS_Store` (3 scripts) | The resume asks | `file_added_to_jobs_folder` |
| The script runs `git status`, and the user commits between runs | The resume asks | `commit_between_runs` |
| The script and tasks fill one `joblib.Memory` in a temporary folder | Refused, as in any other folder | `shared_cache_in_temporary_folder` |
| Between runs, the user runs `make`, edits settings that the script wrote, queries a database that it made, or turns the models off (4 scripts) | The resume asks | As designed |

Of 88 older cases, 81 were right and 5 were refused, as on 0.3.2. Two that 0.3.2 gets right were wrong, both as in now `switch_file_makes_resume_ask`.

## Not right on 0.3.2 either

- Mended: a context manager that decorates `main()` missed failures, if that call was the script's last statement.
- Refused on 0.3.2, and now silently wrong: `evicted_entry_keeps_changes`.
- Silently wrong on both: `cached_logger_repeats_records`, `variable_left_for_next_task`, `replaced_output_keeps_permissions` and
  `duckdb_queried_between_runs`. So is SymPy's `Quantity.set_global_relative_scale_factor`, which tasks miss. That has no script,
  since the tests do not install SymPy.
- Stopped on both: `pickle_that_cannot_be_loaded`, `temporary_folder_ends_first`, `output_replaces_link`, a joblib cache in an
  ordinary folder, and an edit of a namelist that the script rewrites.
- Known already: `model_reads_state_in_one_call`, `model_keeps_a_file_open`, and a `finally` that sees what later lines did.
- Small: a file that comes back after a failed task has a second link, in the undo log. One resume differed by Matplotlib's
  log line about its font cache, which is not undone.

Most losses against 0.3.2 came from what the user does between two runs. Attempts on one run alone found two.
