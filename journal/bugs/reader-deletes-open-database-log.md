# A task that read the script's open database deleted its log

**Found by** a model-run test of undeclared files.

**How it showed.** The script kept a SQLite database open in WAL mode, and tasks opened it without declaring it. Rows
vanished, the script's and the tasks', even if the tasks only read. In other modes too, tasks' rows came late.

**Cause.** A task has copies of the files, so it takes itself for the last connection: it moves the log into the database
and removes it. Those writes were repeated on disk, behind the script's connection. And the script's queries raise no
event, so nothing made them wait.

**Fix.** While the script has a database open, a call of a task that uses one waits, for as long as that line's tasks
use it. Their files are settled in a copy and compared. Only a real change is made, through SQLite's backup.
The script's locks are then taken again, or the next program to read the database would delete its log.

**Test.** `tests/undeclared/cases/databases.txt`.

**Cost.** Those calls run one at a time, and each copies the database twice. A `ReadFile` does neither.
