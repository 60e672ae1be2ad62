# A task that Tessel submitted passed for the script going on after a failure

- **Found by** a model-run tester: `failure_keeps_later_removal`.
- **Showed:** A task failed, and the script's later removal of its input stayed, with no message.
- **Cause:** `Ahead.release` took any ticket after the exception as proof that it was caught. An accumulator's replay has one too.
- **Fix:** Only a call outside all handlers and clean-ups counts. If a run still ends with a failure that it cannot go back to, it says so.
- **Cost:** Before-images are kept for as long as a handler runs.
- **Test:** `tests/files/test_changes_after_a_failed_call.py`.
