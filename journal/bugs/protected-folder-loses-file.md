# A task removes a file from a protected folder

- **Found by** a model-run tester.
- **Showed** as a file gone from a folder that an earlier task had made read-only, with status 0. Release 0.4.0 stopped, and kept it.
- **Cause.** Only a denial is checked as a read, and not a right that was granted. `Writes.make` then opens the folder to publish.
- **Open.** See `protected_folder_loses_file` in `tests/open_bugs/scripts`.
