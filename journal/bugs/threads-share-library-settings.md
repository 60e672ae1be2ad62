# Calls get another thread's library settings

**Found by** a model-run tester of clients and connectors.

**How it showed.** Two threads had different `sklearn.config_context` or `jax.enable_x64` blocks. Both threads' calls
got one of the settings, so a float32 result came as float64. NumPy's and PyTorch's settings were right.

**Cause.** Probably that the steps of `script/ambient/installed/` are one sequence for the process, with no note of the
thread that took each. Not traced.

**Open.** `tests/open_bugs/scripts/threads_share_library_settings.py` shows it.
