# A trial took an earlier call's crash for a dependence

**Found by** a model-run tester (`trial_repeats_call_without_its_file`).

**How it showed.** A resume stopped over state in SciPy. The same command then ran a done random task again, in the script.

**Cause.** A trial repeats the earlier tried calls. One ended its process, since the script had removed its undeclared file.

**Fix.** A call that now crashes in a new worker too is left out of the trials.

**Cost.** What that call left in a library is not tried.

**Test.** `test_a_trial_leaves_out_an_earlier_call_whose_file_has_gone`, in `tests/residue/test_faults.py`.
