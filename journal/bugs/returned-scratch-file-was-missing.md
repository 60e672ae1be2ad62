# A returned scratch file was missing

- **Found by** a model-run tester (`returned_scratch_file_is_missing`).
- **Showed** when a task returned its scratch path, and the next took that with no mode.
- **Cause.** A path that the script has dropped is parked outside the table, so the check agreed that nothing was there.
- **Fix.** The check sees parked paths too.
- **Cost.** Such readers run twice.
- **Test.** `a-returned-scratch-path` in `tests/undeclared/cases/dependence.txt`.
