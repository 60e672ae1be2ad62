# A path that a resumed run removed came back

**Found by** `test_killed_program_resumes[5]`, which failed about 1 run in 25 on a busy machine.

**How it showed.** One task made a folder and a later one removed it. The script was killed while the folder was on disk.
After the resume, which ended with status 0, the folder was still there.

**Cause.** A resume keeps what the last run left, and puts back at its end whatever it has not made again. If the
resumed run went straight to the last version, "nothing", there was no file to change, and so that was not noted.

**Fix.** Publishing an absence counts as making the path again.

**Test.** `tests/resume/test_removals.py`. The random case then passed 150 times of 150.

**Cost.** None.
