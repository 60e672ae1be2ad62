# A listing had old kinds

- **Found by** a model-run tester (`listing_has_old_kinds`).
- **Showed** as `find -type f` counting a file that an earlier task had replaced by a link.
- **Cause.** A listing was checked only by its names, and programs use their kinds too.
- **Fix.** A name that changes its kind counts as new.
- **Cost.** None.
- **Test.** `a-listing-shows-kinds` in `tests/undeclared/cases/dependence.txt`.
- **Still missed.** Such a change between two runs.
