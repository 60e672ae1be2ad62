# Writes after a caught error stayed, though an earlier task had failed

- **Showed:** A task fails unseen. The script catches a later call's error, writes files, and makes no more calls. Those files stayed.
- **Cause:** What follows the script's last line stays, and was known by its mark in the undo log. Raising an error sets the same mark, if no call comes between.
- **Fix:** Such a change must also come after the last line's place in the log.
- **Test:** `a-later-calls-error-was-caught`, in `tests/files/test_changes_after_a_failed_call.py`.
