# What a late finalizer printed was lost

A global in a cycle printed from its `__del__` at the exit. That comes after Python's last flush, and plain Python shows the text only because it then frees `sys.stdout`.
Tessel still holds that. It is now made line-buffered as the globals go, which costs no collection. A last line with no newline is still lost.

The case is `global-in-a-cycle-prints-at-the-exit` in `tests/conformance/cases/finalizers.txt`.
