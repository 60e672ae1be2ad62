# A pandas query passed as an argument could not see a global

- **Found by:** a model-run test of users' reports
- **Showed as:** `UndefinedVariableError` for `@limit`.
- **Cause:** Only the task's own constants were searched for `@name`.
- **Fix:** A task that uses `query` or `eval` reaches each `@name` in quotes in its file or the
  script. Text read from elsewhere is still not seen.
- **Test:** `reached/query-argument-names-a-global` in `tests/conformance/cases`
- **Cost:** Such tasks may carry a global that they do not use.
