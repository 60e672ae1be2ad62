# A task's extended attributes were dropped

- **Found by** a reading of the code. It was listed with no test.
- **Showed** as `ENODATA` in the script and in later tasks.
- **Cause.** Versions had no place for them.
- **Fix.** Those named `user.*` travel with a stamp's owner.
- **Cost.** An earlier release cannot set the owner of such a version.
- **Test.** The last case of `tests/files/cases/attributes.txt`.
- **Left.** `task_misses_extended_attributes`.
