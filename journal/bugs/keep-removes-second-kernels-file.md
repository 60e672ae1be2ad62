# `keep` removes the second dead kernel's files

- **Found by** a model-run tester.
- **Showed** as a file that left the folder at `import tessel`, under the setting that the notice advises for having it all back.
- **Cause.** Probably `better_than` in `undo/resuming.py` prefers the first kernel's run, and the second's is withdrawn.
- **Open.** See `keep_removes_second_kernels_file` in `tests/open_bugs/scripts`.
