# A change of folder before the first call stops the job

**Found by** a model-run tester of clients and connectors.

**How it showed.** A task wrote an undeclared file, and the job stopped over "a folder that this job has left". pytest
ended with 1 and printed nothing, and xdist's workers crashed.

**Cause.** `OldFolders` takes `origin.directory`, from the import, for the job's folder. A hosted job takes its folder
at the first call.

**Open.** `tests/open_bugs/scripts/folder_changed_before_first_call.sh` shows it.
