# Two races in a notebook's interrupt

One interrupt in about 1,300 had ended in an error, and its text was not kept. Another 960, at random moments on busy cores, showed none. Reading found two races, and a test forces each.
Either may have been that one.

- `threading.Condition.wait` lets go of its lock just before the `try` that takes it back. An interrupt there became a `RuntimeError`, in a script too. Tessel's `Condition` now takes the lock back.
  Test: `test_a_wait_ends_with_its_lock_wherever_the_signal_comes`.
- An interrupt that is put off is repeated after 5 ms. If a call had raised it meanwhile, and the repeat's thread was late, that stopped the next cell. The thread now looks first.
  Test: `test_the_repeat_of_an_interrupt_that_was_put_off_spares_the_next_cell`.

All code under `Link._wait` had also counted as waiting, though it may be sweeping the script's tables. Now only the wait itself does.
