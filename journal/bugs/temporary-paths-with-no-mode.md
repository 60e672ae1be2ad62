# Tasks missed files in scratch paths and temporary folders

- **Found by:** a model-run test of undeclared files
- **Showed as:** A task given a scratch path or a `TemporaryDirectory` with no mode silently found
  nothing there.
- **Cause:** Tasks use TMPDIR unwatched, so nothing noticed that the file had yet to arrive, or was
  gone.
- **Fix:** Views follow the scratch folder, and a folder that holds the script's
  `TemporaryDirectory` folders, as they did with `--reuse`. `mkdtemp` and `NamedTemporaryFile` are
  still unwatched: each body of work lists all followed folders, so one entry each would not scale.
- **Test:** `temporaries/*` in `tests/conformance/cases`
- **Cost:** Undeclared uses there are checked and stored, and the folder's path is one level deeper.
