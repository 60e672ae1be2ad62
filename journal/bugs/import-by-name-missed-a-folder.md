# An import by a computed name missed the user's folder

A task called `importlib.import_module(name)` for a module in a folder that the script had added to `sys.path`, or had written after the first call. Only the
modules beside the script are sent, so it met `ModuleNotFoundError`. A task that caught that went on with its default, and the status was 0.

A worker now knows the user's folders on the script's path. If nothing else finds such a name and one of them has it, the call is unfit, and the run goes again with it in the script.
Sending all those folders would keep it parallel, but one may be a whole repository, and done calls would have run again after the upgrade.

The folders are those at the task's first call, so one that is added later is still missed. The case is `module-by-a-computed-name-in-another-folder` in `tests/values/cases/code.txt`.
