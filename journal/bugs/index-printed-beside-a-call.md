# An array's index that was printed beside a call passed for used

- **Found by** a model-run tester, as a lead. It came with `array-index-as-a-keyword.md`.
- **Showed:** `print(time.ctime(), os.environ["SLURM_ARRAY_TASK_ID"])` made each leg of a chain of restarts its own job.
- **Cause:** The pattern passed over only a print that called nothing else.
- **Fix:** The syntax tree is asked instead. Of a print, only the parts that call something count, and `int`, `str` and a literal's `format` are looked through.
- **Test:** `test_an_index_that_is_named_only_to_be_printed_makes_no_job`, in `tests/resume/test_arrays.py`.
- **Since:** A tester's `logreg.set_params(...)` passed for a logger, so an array was one job. Only a logger's own methods do now.
