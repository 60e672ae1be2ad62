# A task after a caught Ctrl-C freed done results

**Found by** a model-run tester, with `interrupt_then_summary_frees_done_results`.

**It showed as** a resume that had lost 7 of 8 done members.

**Cause.** A call after the handler showed that the script had gone on, so all that the unwinding had dropped was freed.

**Fix.** A future stays until status 0 if it dies while an exception is in flight, or as a handler ends and lets go of the frames.
So does all that was made before an interrupt. Keeping all that is dropped near any handler was rejected: a loop with a harmless
`except KeyError` would keep every state.

**Cost.** A look at the current instruction for each future that dies, and room for what was live at each interrupt. A script that
takes another way with no exception or signal, as at a deadline, still frees what it drops.

**Test.** `tests/resume/test_unwinding.py`.

For a deadline, see [the later fix](deadline-freed-unread-results.md).
