# A stand-in passed for the old file

- **Found by** a model-run tester (`program_zeroes_records_between_its_writes`, `program_restarts_from_stand_in`).
- **Showed** as zeros in the records between two that a program updated, and as a model that began each leg from year 0.
- **Cause.** Gaps were found as holes, which are whole blocks. Reads of the bait were found by a time of access. Any bare `open`
  before a truncation passed for netCDF's look for a signature.
- **Fix.** A seek, write or allocation past the end asks for the old file, and so does a read of the bait. A look is excused only
  with `nc_create` on the stack. An old file over 1 GiB is now sent too, where the task used to find none.
- **Cost.** Programs that write out of order over an old `WriteFile` run twice, as do those with netCDF linked statically. If a
  loop reuses the name, they run in order. `ReadWriteFile`, or removing the file first, avoids the second run.
- **Test.** The last two cases of `tests/files/cases/older-files.txt`.
- **Rejected.** Filling gaps with more bait, which could overwrite another rank's bytes.
- **Still missed.** A static program that reads the bait and then overwrites it.
