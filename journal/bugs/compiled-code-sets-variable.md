# A task missed a variable that an earlier task's compiled code had set

- **Found by:** a model-run review of the code
- **Showed as:** A program read an empty `$CASE`, unless it ran on the worker that had called `setenv`.
- **Cause:** Only changes made through Python were seen.
- **Fix:** If a task names C's `setenv`, `putenv` or `unsetenv`, or returns nothing and uses a library of the user's that imports one,
 
  its worker compares C's environment before and after. The call waits, and the script takes the changes on. They travel
  apart from `os.environ`, which line by line does not show them. Nothing is refused, so a set to the old value is harmless.
- **Test:** `compiled-code-sets-variables` and `a-model-sets-variables` in `tests/ambient/cases/handed.txt`.
- **Cost:** Such calls wait until one changes nothing. All do if two have changed something, or if the text passes a
  variable to `setenv`.
- **Left:** A model's run that also gives a result, since waiting made such ensembles serial. An installed library, one that only tasks load, one that first sets a variable in a later call, and compiled
  code that the script calls itself.
