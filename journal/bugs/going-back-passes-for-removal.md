# Going back passes for the script's own removal

- **Found by** a model-run tester: `going_back_passes_for_removal`.
- **Showed:** A resume ran ahead of a task that failed. `discard` then deleted the first run's output, and named nothing.
- **Cause:** Going back is observed, so `Footprint.removed` has the path, and its leftover is dropped.
- **Open.** See `tests/open_bugs/scripts/going_back_passes_for_removal.sh`.
