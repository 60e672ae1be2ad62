# A signal's handler entered a half-made call

- **Found by** a model-run tester: `signal_handler_loses_updates`, `sigterm_is_lost_in_fork`.
- **Showed:** A handler read a written object, and 5,000 increments gave 4,883, with status 0. A handler's `sys.exit` was lost while the
  script forked.
- **Cause:** The session's locks are re-entrant, and a handler runs on their thread. Python discards exceptions in a hook of `fork`, and
  only Ctrl-C was repeated.
- **Fix:** `script/start/handlers.py` puts a handler off until the step returns, or waits with its tables in order. The waits for room, for
  objects and for files allow it, and look again afterwards. A profiler finds that moment. Sending the signal again, as a prototype did,
  would repeat asyncio's callbacks, and could land after the script's `try`. A discarded exception of any handler is raised again.
- **Cost:** A handler waits for a step's end, even where a call waits for an earlier task. With a handler set, an object's sync takes one
  more round trip.
- **Test:** `tests/script/test_signal_handlers.py`.
