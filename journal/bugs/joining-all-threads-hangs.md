# Joining all threads hangs

**Found by** a model-run tester of clients and connectors.

**How it showed.** A script joined each other thread of `threading.enumerate()`, and had not ended after 45 s.
`active_count()` was 7, and not 1.

**Cause.** Tessel's six threads in the script's process are ordinary `threading` threads.

**Open.** `tests/open_bugs/scripts/joining_all_threads_hangs.sh` shows it.
