# A moved folder got a new job, or the wrong one

- **Found by** a model-run test of the operator's tools.
- **Showed:** Renaming a folder with its script applied updates twice. A new folder at the old path took the old job. `--moved-from` was ignored with a wrong name, or took a kept job.
- **Cause:** Jobs were matched by the script's absolute path, and then by the folder's path whatever its identity.
- **Fix:** A script that moved with its folder is the same command. A job whose folder is found nearby under another name stays with it. `--moved-from` comes first, and refuses a name that the old folder's job has not got.
- **Test:** `tests/resume/test_renamed_folders.py`.
- **Cost:** None.
