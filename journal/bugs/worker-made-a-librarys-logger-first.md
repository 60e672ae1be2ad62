# A worker made a library's logger before the library did

**Found by** a model-run tester (`late_import_of_astropy`).

**How it showed.** `'Logger' object has no attribute '_set_defaults'`, if astropy was imported inside a function.

**Cause.** Restoring the script's loggers made a plain one of that name, where astropy expects its own class.

**Fix.** A worker first imports the module of each logger's class.

**Cost.** Workers import such a library even if their tasks do not.

**Test.** `astropy-imported-late`, in `tests/libraries/everyday.txt`.
