# `makedirs` excused an earlier miss

- **Found by** two of the first 130 seeds of `tests/undeclared/test_random_operations.py`.
- **Showed** as a task that found a folder missing, though line by line it was there, and then called `os.makedirs`.
- **Cause.** Any look at the parent of a new folder passed for that function's own. A write that failed for want of the folder was
  no look at it.
- **Fix.** Python's stack says which looks are on the way to making a folder. All others count.
- **Cost.** Tasks that test for a shared parent and then make it run again, until one has made it.
- **Test.** `a-folder-is-missed-before-it-is-made-sure-of` in `tests/undeclared/cases/dependence.txt`.
- **Also found by** a model-run tester (`failed_creation_is_unchecked`).
