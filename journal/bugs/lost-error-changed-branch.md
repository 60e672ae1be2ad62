# A caught failure took the other branch while its nodes were down

**Found by** a model-run tester, with `caught_failure_takes_other_branch`.

**It showed as** "using observations" on a resume, after "using climatology" had been printed, with status 0.

**Cause.** A failure whose error was out of reach for 60 s was tried again, with a notice.

**Fix.** The job stops, and changes nothing. Only if the nodes are back without the error is the task tried again. Unless it
fails as before, that run stops too.

**Cost.** If those nodes never return, the way on is an edit of the task, or `--fresh`.

**Test.** `test_a_failure_whose_nodes_are_down_stands`, in `tests/resume/test_caught_failures.py`.
