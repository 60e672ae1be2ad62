# A task found the script's `mkdtemp` folder empty

**Found by** a model-run test of undeclared files.

**How it showed.** The script passed such a folder with no mode and then removed it. The task ran later, and found nothing.

**Cause.** Tasks use TMPDIR unwatched, and only `TemporaryDirectory` was excepted.

**Fix.** Views also follow what the user's code gets from `mkdtemp`, `mkstemp` and `NamedTemporaryFile`. Each unit of
work lists the followed paths, so from the 65th on they are made in one shared folder, which goes if it ends empty.

**Test.** `tests/conformance/cases/temporaries.txt`.

**Cost.** Tasks' uses of them are checked and stored. A progress file there needs `tessel.untracked`.
