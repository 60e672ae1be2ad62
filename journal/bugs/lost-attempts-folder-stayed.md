# A lost attempt's folder stayed for good

**Found by** a model-run tester (`lost_attempts_folder_stays.sh`).

**It showed as** a `.tessel-*` folder among the user's files, after an allocation ended and the job was discarded.

**Cause.** Only a later attempt of the same job removed such folders.

**Fix.** They also go when the job finishes, is discarded or starts afresh.

**Cost.** One listing of the job's folder at its end.

**Test.** `tests/sites/test_nodes.py`.
