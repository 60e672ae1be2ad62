# A wrong count was printed before a refusal

- **Found by** a model-run tester (`rewritten_folder_prints_wrong_count`).
- **Showed** when a second call wrote fewer parts to a `WriteDir`. The error then named no line.
- **Cause.** Readers' results were released before the writer's names were compared, and the error waited for the next call.
- **Fix.** They are held back until that writer retires, and the run stops there, with its line.
- **Cost.** A sync of anything built on a rewritten `WriteDir` waits for all earlier tasks. The script is correct, and is still
  refused.
- **Test.** `tests/undeclared/cases/refusals.txt`.
