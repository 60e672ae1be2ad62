# A task's `chmod` of a folder overtakes the script's

- **Found by** a model-run tester.
- **Showed** as a folder that ended as 0775, though the script's last line made it 0700.
- **Cause.** The script does not wait for the call, and `_make_folder` finds no conflict with the script's use.
- **Open.** See `folders_mode_overtakes_script` in `tests/open_bugs/scripts`.
