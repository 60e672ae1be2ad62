# A declared link had its old target

- **Found by** a model-run tester (`declared_link_has_old_target`).
- **Showed** as last year's restart, read through a link that an earlier task had pointed elsewhere.
- **Cause.** The script resolves links at the call, and that was no look of its own.
- **Fix.** It is one now, as is a missing folder on the way, in case a task makes it a link. So the script waits, or the run stops
  and names the line.
- **Cost.** A line may wait once. Each look of the script's tests for its folder.
- **Test.** `a-declared-link-that-a-task-points-elsewhere` in `tests/undeclared/cases/dependence.txt`.
