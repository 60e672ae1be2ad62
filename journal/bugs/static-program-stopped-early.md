# A static program, or a reader of `signalfd`, took an outside signal and passed for done

**Found by** a model-run review of the code.

**It showed as** "cut short" as a result, with status 0.

**Cause.** Only handlers and `sigwait` in the C library were screened.

**Fix.** The tracer reads the sender of each signal that it passes on, or that `sigwait` returns.
The hook on `read` does so for a `signalfd`.

**Cost.** A process that has made a `signalfd` looks at the descriptor after each read of a multiple of 128 bytes.

**Still open.** `static_program_awaits_signal`: to see a `signalfd`, the tracer would have to stop at every read. That was not tried.

**Test.** `signalfd` and `test_a_static_program_that_is_told_to_stop_runs_again`, in `tests/promises/test_programs_troubles.py`.
Also `tests/sites/cases/static_program_waits_for_signal.sh`.
