# A task protects its output's folder

- **Found by** a model-run tester.
- **Showed** as a bare `PermissionError`, and no output.
- **Cause.** The folder's mode is set before the declared file is published.
- **Open.** See `task_protects_its_outputs_folder` in `tests/open_bugs/scripts`.
