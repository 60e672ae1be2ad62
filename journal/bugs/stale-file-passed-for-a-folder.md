# A call that replaced a file by a folder too early passed its check

- **Found by** a model-run tester. 0.4.0 has it too.
- **Showed** as two calls that each found the file, with status 0.
- **Cause.** A call that makes a folder is let off if one is there in its turn. That was applied though it had found a file.
- **Fix.** It does not apply if the call found a file or a link.
- **Test.** `only-the-first-call-replaces-a-file-by-a-folder` in `tests/undeclared/cases/writes.txt`.
- **Found with it,** too late for an attempt: `task_misses_own_write_through_pending_link` and `large_file_removed_while_open_cannot_be_written`.
