# An input that had moved to a scratch path seemed changed by a stranger

- **Found by** CI: `tests/programs/test_programs.py::test_random_program_resumes_to_the_same_answer[2]`, under load.
- **Showed:** The resume was refused, since "someone else has added" a scratch file. Its log had five records of strangers' changes to that path.
- **Cause:** The program renames `f1` to a scratch path, which is untracked. An old file that goes there is kept by a hard link, so the observer goes on following
  its bytes, but it ignored changes of its times and mode. Tessel dates a task's output after writing it in place, so the next write found another time, and
  took that for a stranger's. `f1` counts as old only if it was published by a link, and the scratch file must be updated in place twice, so it took load.
  A plain script that moves an input to a scratch path and updates it twice was refused every time. A `chmod` there also came back with the original.
- **Fix:** Changes of such a file's attributes are followed too, and recorded for its item.
- **Cost:** None.
- **Test:** `test_an_input_comes_back_whole_from_an_untracked_folder` in `tests/undo/test_strangers.py`.
