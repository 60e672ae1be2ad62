# A program's third kill from outside was believed

**Found by** a model-run tester, with `cpu_limit_hides_outside_kills`.

**It showed as** a model that took one step of three, with status 0, under `ulimit -t 86400`.

**Cause.** Any limit on CPU time passed for a possible sender of any signal. A program that nothing waited for was thought to have
asked for its signal, though the hook on `prctl` sees that.

**Fix.** A limit sends only `SIGKILL`, and only counts if the program has used half of the least limit in its worker. An unwaited
program is judged like any other.

**Still open.** `killed_thrice_beside_static_program`. A terminal, and a static program's own `kill`, send signals that no hook
sees. Never to believe those would stop the correct script in `test_a_program_may_end_by_its_limit_or_its_terminal`. Having the
tracer stop at `kill` would narrow it, and was not tried.

**Test.** `test_a_program_that_is_killed_again_and_again_is_never_believed`, in `tests/promises/test_programs_troubles.py`, and
`tests/sites/cases/unwaited_program_killed_thrice.sh`.
