# Inputs that the script used up ahead of its tasks were lost

- **Found by** a model-run test of the script's files.
- **Showed:** The script moved each raw file over its model's input, or renamed the inbox. After Ctrl-C some raw data existed nowhere, or was filed as done unconverted.
- **Cause:** Only a path that a task had read was kept. A resumed run also took restored files for new ones, by their times, and kept none.
- **Fix:** A move of anything that the job began with, or the removal of a file that the script read, keeps an original. Where that is too large, the change waits for earlier tasks and their files. Keeping files that are named to a program [failed](named-file-rolled-back.md).
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** A copy for each move. Removed files take their room until the job ends. Hard links would be cheaper for moves, but a later write in place would spoil the original.
