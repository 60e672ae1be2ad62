# A restart file that the script handed on was advanced twice

- **Found by** a model-run test of the clients.
- **Showed:** The script renamed the restart file, repointed a link to it, or copied it with a shell. After one crash the years ran twice. Links that it had made stopped the resume.
- **Cause:** None of these counted as a read, so no original was kept.
- **Fix:** Moved files and removed links go back, and new links go away. Once the script has run a program, any old file that a task overwrites is kept.
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** After a program, overwritten files take their room, and a checksum, until the job ends. With their stash out of reach the resume stops, even if nothing read them.
