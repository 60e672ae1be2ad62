# A resume emptied a mounted volume

- **Found by** a model-run test of the script's files.
- **Showed:** A `ReadWriteDir` was a mount point. The resume moved its files away, and failed with `EBUSY`.
- **Cause:** `shutil.move` fell back to copying and removing.
- **Fix:** What cannot be renamed is copied, and restored in place.
- **Test:** `tests/files/test_journal_faults.py`.
- **Cost:** A copy of such a folder on each resume.
