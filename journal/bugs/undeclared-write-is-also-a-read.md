# An undeclared write ignored what an earlier task had left at the path

**Found by** a model-run test of scripts as scientists write them.

**How it showed.** A task wrote through a link that an earlier task makes, and replaced the link. A file lost the mode 0700, and a write-protected one was
overwritten. Appends in `utf-8-sig` each had a byte order mark, and `[ -s all.csv ] || echo header` gave four headers.

**Cause.** A truncating open was no read, and an append's look at the size counted only if the task's code had a word such as `tell`.

**Fix.** A write records the mode that it found. If an earlier task left another that would have mattered, the task runs again. The size also counts if the
code names an encoding with a mark, or if it starts programs and something asked for the file's status.

**Tests.** Three cases of `tests/undeclared/cases/once.txt`.

**Cost.** Programs that test a shared log before they append to it run in order.
