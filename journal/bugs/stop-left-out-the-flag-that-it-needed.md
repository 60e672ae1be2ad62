# A stop said to run the same command, which then asked for `--undo`

- **Found by** a model-run review, from the code.
- **Showed:** A run that had started again printed other text, and stopped. Following its advice gave another stop.
- **Cause:** The advice was fixed text. The next run asks if results that the script has had may be drawn anew.
- **Fix:** The message names the flag in that case.
- **Cost:** None.
- **Test:** `test_the_stop_names_the_flag_that_the_next_run_needs`, in `tests/script/test_going_again.py`.
