# `--reuse` kept the result of an upgraded system program

- **Found by** a model-run tester (`reuse_keeps_old_system_programs_result`).
- **Showed** as the old result, when only a shell script named the program.
- **Cause.** Programs under `/usr` counted only if a Python file named them.
- **Fix.** A task with undeclared uses also reports the installed programs that it ran, with their sizes and times. Under
  `--reuse` the script compares those with its own machine's. If a node's differed from the start, the ledger notes the pair.
- **Cost.** One `stat` for each program of a task. Results that 0.4.0 kept have no such report.
- **Test.** `tests/reuse/test_system_programs.py`.
- **Left.** A task with no other undeclared use, whose program no Python file names. Reporting that would hold back its results
  until all earlier tasks have ended.
