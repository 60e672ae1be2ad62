# An ensured folder shows the usual mode

- **Found by** a model-run tester.
- **Showed** as 0755 in a task, for a folder that was made as 0700.
- **Cause.** The task is given the folder as the second task made it. `_other_modes` counts a `chmod`, and not the mode of a `mkdir`.
- **Open.** See `ensured_folder_shows_usual_mode` in `tests/open_bugs/scripts`.
