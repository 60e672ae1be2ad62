# A listing missed outputs' folders inside a pending one

- **Found by** a model-run tester. 0.4.0 has it too.
- **Showed** as an empty `glob("run/*/out")` in a task, with status 0, after a `WriteDir` at `run` and `WriteFile` outputs in its new subfolders.
- **Cause.** `Past._at` answered from the pending folder's version alone. Only outside one did it ask whether an earlier output needs the folder.
- **Fix.** It asks in both places. Such a folder starts empty, whatever the disk still has there.
- **Test.** `outputs-bring-their-folders-into-a-pending-one` in `tests/undeclared/cases/reads.txt`.
