# An unedited script's resume was refused

- **Found by** the project's random programs.
- **Showed:** 3 of 188 seeds stopped with "would update twice".
- **Cause:** A task read, undeclared, a file that an earlier call was writing. If it retired before that was published, its read looked like a new use of what the last run left.
- **Fix:** A path stops waiting for such uses when a call that writes it is made.
- **Test:** `tests/files/test_inputs_of_a_resume.py`.
- **Cost:** None.
