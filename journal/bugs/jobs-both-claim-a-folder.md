# Two jobs both claim one folder

**Found by** a model-run tester of fixes.

**How it showed.** Tasks of two jobs claimed pieces of work with `os.mkdir`, and appended a row for each. Some rows
came twice. One job also stopped with `FileExistsError`, which its task catches.

**Cause,** from reading. `updated_by` in `paths/undeclared/turns.py` takes a turn only for replaced files, so a new
folder's check and its making are two steps. `Writes._make_folder` accepts a folder that has appeared between them.

**Open.** `tests/open_bugs/scripts/jobs_both_claim_a_folder.sh` shows it.
