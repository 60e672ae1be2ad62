# A refusal that was waiting was dropped, or came after wrong output

- **Found by** a model-run tester: `own_error_hides_a_refusal`, `script_fails_and_its_prints_are_lost`,
  `wrong_sum_is_printed_before_refusal`, `program_gets_wrong_draw_before_refusal`, `cell_draws_from_stale_generator`.
- **Showed:** A script's own error hid a refusal: wrong files were published, and printed lines vanished. A wrong sum was printed after 5 s.
  A program, or a cell, got a wrong draw.
- **Cause:** Only a sync and a clean end looked for a refusal. Withheld output had a time limit. Nothing looked before a program started or
  a cell ended.
- **Fix:** `Output.refused_from` says which task is the first in doubt. A run's end, a barrier, the script's use of a file, a program's
  start and a cell's end all raise the refusal, and no file from there on is published before it. The script's own error is shown above it.
  The time limit is gone, and a redirected `sys.stdout` gets none of the script's text after an objection.
- **Cost:** Output that follows an update of an accumulator which has copies, or the user's own methods, waits until that is replayed: at
  worst until its sync. A program waits for the tasks if the script has drawn after one that may seed.
- **Test:** `tests/failing/test_waiting_refusals.py`, `tests/insight/test_notebook_errors.py`.
