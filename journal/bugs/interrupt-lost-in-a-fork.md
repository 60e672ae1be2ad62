# Ctrl-C was lost as the script forked

- **Found by** the generator of random resumes: seed 10 ran on after its interrupt, with "Exception ignored in `Session._before_fork`".
- **Cause.** Python discards an exception in a hook of `fork`. Plain Python has that gap for an instant, in `logging`'s hook. Tessel's
  hooks fetch written objects and wait for tasks, so theirs can be long.
- **A wrong guess** was that the test was at fault. It was made to send a second Ctrl-C, which has been taken out again.
- **Fix.** `script/start/interrupts.py` hears of a discarded `KeyboardInterrupt` through `sys.unraisablehook`, and sends the signal again.
  That replaces the same trick in a redirected stream's finalizer. Waiting in the audit event of `os.fork` would have left the other
  hooks' gaps, and `preexec_fn`.
- **What remains.** Another exception from a signal's handler, such as `SystemExit`, is still discarded there, with Python's message. So is
  Ctrl-C if the script has since replaced `sys.unraisablehook`. A script's own handler of SIGINT runs a second time.
- **Test:** `tests/script/test_discarded_interrupts.py`.
