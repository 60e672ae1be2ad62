# A call got another thread's library settings

**Found by** a model-run tester (`threads_share_library_settings`).

**How it showed.** The main thread's call saw the `sklearn.config_context` that another thread had open.

**Cause.** All threads' steps were one list.

**Fix.** Each step has its thread. A call that uses a library in which another thread's step is in force runs in the script.

**Cost.** Such calls are serial, also if the setting is the whole process's.

**Test.** `block-is-open-in-another-thread`, in `tests/ambient/installed/steps.txt`.
