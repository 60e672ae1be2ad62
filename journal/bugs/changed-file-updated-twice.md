# A file that changed between runs was updated twice

- **Found by** a model-run test of the script's files, and one of outside reports.
- **Showed:** After another job added its row, or after `chmod -R` on a run folder, the resume applied its updates to their own result.
- **Cause:** Any change of size, time or mode counted as the user's replacement.
- **Fix:** A run that stops notes a digest and some new lines and words of each file that it changed. Equal content is restored. A file that still has such a part, that another job has updated, or that is too large to tell, stops the resume. So does a change between two of the job's updates. Refusing every edit was rejected: replacing an input between runs is documented.
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** A stop reads up to 32 MB more. Editing a large updated file between runs now takes one more step.
