# After a stop, the same command drew done results anew

- **Found by** reading the code.
- **Showed:** A value that the first run had shown was another in the next, or in the second go's files and standard error.
- **Cause:** Calls in the script are never skipped, and a rung or a failed trial's note sent them there unasked.
- **Fix:** After a stop, a rung waits for `--undo` if the script may have had one of its lines' results, or the run may have had an outside effect.
- **Tried and taken out:** To stop whenever the script had had such a result, and had written a file or standard error. That stopped 7 of 38 plain scripts, and whether a file came before the refusal depended on timing. To compare each result with the first go's would stop them too, since the refusal says that some of those are wrong. So a second go still draws anew what only files and standard error have shown: `second_go_draws_logged_result_anew`.
- **Cost:** The flag, where the same command used to go on.
- **Test:** `tests/script/test_going_again.py`.
