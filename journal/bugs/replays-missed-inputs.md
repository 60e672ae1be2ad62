# Programs were replayed though their inputs had changed

- **Found by** a model-run tester: `replay_ignores_retargeted_link`, `replay_ignores_new_program_on_path`, `replay_keeps_old_parameters`, `replay_repeats_old_disk_space`.
- **Showed:** A resume printed a program's old answer.
- **Cause:** Any two folders looked alike. The search of `PATH`, the first folder, compiled modules and free room were not noted.
- **Fix:** A look at a folder has where it leads. The first folder and the search are looks. A read of a `.pyc` is one of its source. A program that calls `statvfs` is not recorded.
- **Cost:** Those programs run again. So do those that call `statfs`, unless they are linked with MPI, which calls it at each start.
- **Test:** `tests/resume/test_doubtful_files.py`.
