# A spared file loses its earlier result

- **Found by** a model-run tester: `spared_file_loses_earlier_result`.
- **Showed:** A viewer had a file open as a task failed. What the script had written there before that call was nowhere.
- **Cause:** `Steps.undo` spares the path, and does not save the before-image that only its own log has.
- **Open.** See `tests/open_bugs/scripts/spared_file_loses_earlier_result.sh`.
