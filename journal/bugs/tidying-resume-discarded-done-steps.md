# A resume's `finally` discarded all done steps

- **Found by** a model-run tester. 0.4.0 has it too.
- **Showed:** A resume was interrupted, or failed, before it had caught up. Its `finally` saved a state that had been freed, the steps came out differently when made again, and all were revoked.
- **Cause:** Only Tessel's own fetches at the end were barred from revoking.
- **Fix:** Each batch tells the master whether the script is handling an exception, has ended with one, or has had a signal. If so, a remade value that differs stops the run and revokes nothing, unless a node's loss is the reason.
- **Rejected:** Marking such fetches `optional`. That lasts for the run, and misses a task that the `finally` calls.
- **Cost:** An edit that makes a handler need such a value on every run stops each time. The message names `--fresh`.
- **Test:** `tests/resume/cases/tidying_resume_keeps_done_steps.sh`.
- **Since:** A tester put a whole ensemble in an `except` block, and after an edit every resume stopped. A handler now protects only
  calls from before it began. That left a read which an edit has put in a handler that every run enters.
- **Since then:** After an edit, an `except` block protects nothing if it goes on with its `for` loop, and the run has made no call inside any `try` with
  an `except` (`usercode/detours.py`). It then counts as an `if` does: if only this run enters it, the steps are done anew in vain. Any other handler, and any in a notebook, still stops: `handler_wants_a_spent_value`.
  The tests are `edited_handler_gets_a_spent_value.sh` and `edited_tidying_keeps_done_steps.sh`.
