# A task's log format or filter was forgotten

**Found by** a model-run tester (`tasks_formatter_is_forgotten`).

**How it showed.** After a task had set a formatter on the script's handler, later records had the old format, with status 0.
A file's records had it even in that task. A filter that a task had added dropped none of the script's records.

**Cause.** Workers looked only at a logger's level, flags and list of handlers.

**Fix.** A worker also notes a filter, and a handler's level, formatter and terminator, before the user's code changes them.
If they differ after the task, it puts them back and tells the loggers that have them. Any later record that such a logger
writes, other than to standard error, starts the run again with its calls in the script. So does a formatter for a handler
that stays in the script, at once.

**Cost.** Such scripts are serial, also if every call adds the same filter for itself, or sets a file's format to what it was.
At first that held for standard output too, which a model-run tester found. Standard formatters are now compared by value.

**Test.** The last five cases of `tests/ambient/cases/loggers.txt`.

**Left.** A change inside a formatter or filter, or to the list of filters itself. The entry now shows that.
