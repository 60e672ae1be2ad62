# A frame's added attribute kept a fit from being returned

**Found by** a model-run tester (`formula_fit_cannot_be_returned`).

**How it showed.** `CannotTravel`, for patsy's `design_info`.

**Cause.** Added attributes were left out only if they were files, locks or connections.

**Fix.** Any that cannot travel is left out.

**Cost.** None is known.

**Test.** `frame-has-an-attribute-that-cannot-travel`, in `tests/libraries/cases/whole.txt`.
