# A second go doubled rows in the file that takes the output

- **Found by** a model-run tester, as a lead.
- **Showed:** Under `tessel run s.py >> log`, a row that the script itself added to `log` was there twice, with status 0.
- **Cause:** That file is never undone, and a change of it did not count as an outside effect.
- **Fix:** To open it for writing, other than through `/dev` or `/proc`, is one. So the run stops.
- **Test:** `tests/script/unfit/restart_doubles_rows_in_own_output.sh`.
