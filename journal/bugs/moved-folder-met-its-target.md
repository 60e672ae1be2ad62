# A resume moved a run folder inside the last run's

- **Found by** a model-run test of undeclared files.
- **Showed** as a folder `work` inside `result0`, after `shutil.move("work", "result0")` ran again. `os.rename` failed there.
- **Cause.** The journal knew that the script had made `work`, but not `result0`.
- **Fix.** If the user's own code moves a folder to a free name, that counts as making a folder there. Markers apply as they do to `os.mkdir`.
- **Test.** `tests/resume/test_run_folders.py`.
- **Cost.** A line of the journal for each such move.
