# A constant global of over 256 MiB crashed the first call

- **Found by:** a model-run stress test
- **Showed as:** An internal `ProtocolError`.
- **Cause:** Constants travel with the task's code, which is one message.
- **Fix:** Past 200 MiB in all, constants travel as values.
- **Test:** `reached/constant-larger-than-a-message` in `tests/conformance/cases`
- **Cost:** Those are encoded at each call.
