# Cells after an interrupt lose their files

- **Found by** a model-run tester.
- **Showed** as a file that never appeared, though its cell had shown the call's result and the kernel was shut down in the usual way.
- **Cause.** `publish_done` stops at the interrupted cell's running call. The shutdown makes the job final, and the kernel is killed as it waits for that call.
- **Open.** See `cells_after_interrupt_lose_files` in `tests/open_bugs/scripts`.
