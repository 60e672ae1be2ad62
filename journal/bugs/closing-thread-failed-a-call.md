# A thread that closed its file failed another's call

- **Found by** a model-run tester.
- **Showed** as a `ValueError` from a call, and 595 members of 600 under a `try`.
- **Cause.** Each call looks at the files that are open for writing, and one was closed between two looks.
- **Fix.** Such a file counts as one that cannot go back to that call.
- **Cost.** None.
- **Test.** The last case of `tests/files/cases/publishing.txt`.
