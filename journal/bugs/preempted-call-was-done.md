# A task that stopped early on a signal was recorded as done

**Found by** a model-run tester, with `preempted_call_counts_as_done`.

**It showed as** `1 4 0 60` for `60 60 60 60`, with status 0, after Slurm preempted an allocation.

**Cause.** Nothing noticed a signal that a task or its program handled and outlived.

**Fix.** `intercept/interrupts.c` stands in front of each handler for the signals that people and batch systems send. If the
sender is not the task's, the attempt is void, as if its worker had been killed.

**Cost.** A task that you signal only to ask for its progress runs again. Static programs and `signalfd` are not seen.

**Test.** The cases `handled` and `trapped` in `tests/promises/test_programs_troubles.py`.
