# A moved job updated its run folder twice

- **Found by** a model-run test of the operator's tools.
- **Showed:** After a rename or `--moved-from`, a `ReadWriteDir` or a group-writable file ended as 115, not 110. A file that the script had rewritten stopped the resume.
- **Cause:** Putting a receipt's original back recorded it as made by this run, with no uses, so its first use brought the leftover back.
- **Fix:** Recovery records neither. A moved journal's states also show which files hold the job's work.
- **Test:** `tests/resume/test_renamed_folders.py`.
- **Cost:** None.
