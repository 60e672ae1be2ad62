# Every resume refused a read that the first run had waited for

- **Found by** a model-run tester (`resume_refuses_undeclared_updates`).
- **Showed** as "The script used it before the task had run", after several tasks' undeclared updates of one file.
- **Cause.** A line did not wait for a file that a retired task had written. On a resume the first skipped task has always
  retired.
- **Fix.** That holds only in a first run, and for a file that is as a task made it.
- **Cost.** Such a line waits once for earlier tasks, and again only if that was of use.
- **Test.** `tests/undeclared/test_resume.py`.
