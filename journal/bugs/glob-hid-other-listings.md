# A glob hid all other listings of its folder

- **Found by** a model-run tester (`glob_hides_other_listings`).
- **Showed** when a task globbed a folder and moved it. An earlier task's late file was in neither place.
- **Cause.** An audit hook narrowed a listing to the patterns that it heard from Python. It heard of no rename and no program.
- **Fix.** The hook is gone, and so is the search for `glob` in a task's code. The library asks the worker for the pattern as each
  listing is made. Any listing with no answer counts whole.
- **Cost.** A look at Python's stack for each listing.
- **Test.** `glob-beside-a-whole-listing` in `tests/undeclared/cases/dependence.txt`.
