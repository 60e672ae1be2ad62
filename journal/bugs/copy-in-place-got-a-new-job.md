# A copy in its folder's place got a new job

- **Found by** a model-run test of the fixes to resuming.
- **Showed:** After `mv exp exp.bak; cp -r exp.bak exp`, the same command applied its updates twice.
- **Cause:** An unreleased fix left a job with its renamed folder, and took whatever was at the old path for a new study.
- **Fix:** If the two folders share a file other than Python's, the run stops and gives both ways on.
- **Test:** `tests/resume/test_renamed_folders.py`.
- **Cost:** A new study there that has one of the old inputs needs `--job`, until the old job is resumed or discarded.
- **Tried and taken out:** Resuming with no question where the copy has every file of the old folder, unchanged. A model-run review then
  ran the old folder too. It had lost its job unasked, and repeated its updates. Only the user knows which of the two is to go on.
