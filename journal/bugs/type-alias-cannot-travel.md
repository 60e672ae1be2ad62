# A dataclass with a field's type from a `type` statement could not travel

- **Found by:** a model-run test of scripts
- **Showed as:** On Python 3.14 no instance could go to a task. On 3.12, `dataclasses.replace` failed in one.
- **Cause:** An alias pickles as its name, and a worker cannot import the script.
- **Fix:** The worker makes the alias by a `type` statement of its own, and gets its value afterwards.
- **Test:** `fields-have-types-from-type-statements` in `tests/script/cases/written.txt`
- **Cost:** Two places that hold one alias may have two copies in a task.
