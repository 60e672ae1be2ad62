# A call that an unseen signal cut short was recorded as done

**Found by** a model-run tester, with `unseen_signal_cuts_call_short`.

**It showed as** `1 steps` for `3 steps`, with status 0, after a `SIGTERM` from outside.

**Cause.** `intercept/children.c` has no hook for `wait`, and `interrupts.c` sees only handlers, in programs that load it.

**Fix.** Hooks for `wait`, `sigwait`, `sigwaitinfo` and `sigtimedwait`. A static program's handler and `signalfd` are still unseen, and are listed.

**Test.** The cases `awaited` and `forked` in `tests/promises/test_programs_troubles.py`.
