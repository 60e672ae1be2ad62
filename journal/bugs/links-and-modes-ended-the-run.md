# Six refusals over links and modes ended the run

- **Found by** model-run testers.
- **Showed** as a stop, for a replaced link, a path through a pending one, two names of one file (declared or not), a colleague's
  read-only file in a folder, and a folder's mode that the script overtook.
- **Cause.** Each was raised as a wrong declaration, though the script is correct.
- **Fix.** They are unfit, so the run starts again with those calls in the script.
- **Cost.** Those calls are serial, and for the last two kinds all calls are. A run that cannot start again still stops.
- **Test.** `tests/files/cases/twins.txt`, `attributes.txt`, and `tests/sites/cases/read_only_file_in_folder.sh`.
- **Left.** The same was tried and taken out for `static_program_locks_large_input`, since a static program keeps a run from
  starting again. So it was for `dated_database_stops_job` and `backup_of_dated_output_stops_job`: the run would not start again, probably since the master has halted by then,
  and cannot say whether a task has used a server.

**Its open remainder races.** `test_open_bug[dated_database_stops_job]` passed unexpectedly in a loaded run of CI, and in two of six runs after it. In those
the older version was still stored when the next call was found to need it, so nothing was made again. A script has no event for that freeing,
so the entry is no longer strict.
