# A resume dropped a stranger's replacement of a file

- **Found by** a model-run tester.
- **Showed:** After `sed -i` between two of the job's updates, the resume undid that edit unasked.
- **Cause:** Another inode at a name was logged as a removal, and the removal of a file that the run had made is no conflict.
- **Fix:** It is a removal only if the name is free.
- **Cost:** Such a resume asks.
- **Test:** `tests/resume/cases/strangers_replacement_makes_resume_ask.sh`.
