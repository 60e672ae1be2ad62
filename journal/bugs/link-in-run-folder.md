# A link that the script made in a run folder stopped the resume

**Found by** a model-run test of resumes.

**How it showed.** `os.symlink("../forcing", "run/forcing"); model("run")` raised `FileExistsError` on a resume. So did
`os.mkdir("run/out")`.

**Cause.** The resume took the link away, and then put back the original of `run`. That was copied when the first task
took the folder, so it had the link too.

**Fix.** Once all originals are back, `Recovery.strip_created` removes what the job began without. Files in there that
differ from the last run's are saved.

**Test.** `tests/files/test_run_folders.py`.

**Cost.** None.
