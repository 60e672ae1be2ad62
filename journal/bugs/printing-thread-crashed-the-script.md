# A thread that printed as a redirection ended crashed the script

- **Found by** a model-run tester: `printing_thread_crashes_script`.
- **Showed:** SIGSEGV on Python 3.11.
- **Cause:** `print` only borrows `sys.stdout`, which was the `Redirect`'s one holder.
- **Fix:** While other threads exist, a dropped `Redirect` stays alive, with a weak reference to its stream.
- **Cost:** About 200 bytes for each redirection, until one ends with no thread running.
- **Test:** `thread-is-printing-as-a-redirection-ends` in `tests/conformance/cases/process.txt`.
