# Options that differ for each call fill memory

**Found by** a model-run tester.

**How it showed.** A loop gave each call its own `f.options(duration=...)`, with a window of 2 MB. From 1,700 to 7,200 done calls
the script grew from 70 to 174 MB, the master from 37 to 88, and the largest worker from 48 to 115. With ten values, the script
does not grow.

**Cause.** `_variant` in `script/tasks.py` keeps a whole `Task` for each set of options, and each is a `Kind` with its code for
the master and the workers. None is freed.

**Open.** `tests/open_bugs/scripts/options_of_each_call_fill_memory.sh` shows it.
