# `make` missed new parameters

- **Found by** a model-run tester (`make_misses_new_parameters`).
- **Showed** as calls that kept the last build, though the script had rewritten a prerequisite before each.
- **Cause.** Only the times that a task's Python code read were checked against program order.
- **Fix.** A program that asks about an undeclared file and never uses it may be comparing times. That file's place among the
  others that it asked about is checked.
- **Cost.** Such calls run again, one at a time, if the order was wrong.
- **Test.** `make-compares-times-in-program-order` in `tests/undeclared/cases/dependence.txt`.
- **Rejected.** Checking all files that a program asks about: Fortran asks about each that it opens, so models would be serial.
- **Still missed.** Two files that the task goes on to read or write both, and an undeclared file beside a declared one.
