# `--check` updated a stopped job's half-updated files

**Found by** a model-run test of the operator's tools.

**How it showed.** After a job had stopped at 105, `--check` took the file to 115. The resume took that for an edit, and
gave 125.

**Cause.** A run line by line read neither the folder's flag nor the job's journal.

**Fix.** `checking/unfinished.py` reads both. The run stops before the task that updated a path does so again, or before
Python code rewrites such a file that it has read. That is a refusal: it puts no original back.

**Test.** `tests/resume/test_line_by_line.py`.

**Cost.** Such a run needs `--fresh` even if its update would change nothing. It sees nothing if the journal is out of
reach.

**Tried.** Putting originals back was rejected: markers, appended rows and leftovers need the hooks of a whole session.

**Since.** A model-run review found that a plain overwrite with the job's own content was refused, and that an SQLite
database was not guarded. A file that the run writes anew is now its own, and connecting counts as an update if the
script's text has SQL that writes. Appends are not refused: a log would then block every `--sequential`.

**Appended rows.** A whole run between a job's two left its rows in the middle of the job's. If what follows the job's first rows
begins with those very rows, the job moves them behind it as it finishes, so the file is that of two runs in turn.
