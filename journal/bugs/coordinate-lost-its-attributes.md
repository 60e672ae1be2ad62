# A coordinate's attributes did not reach its dataset

**Found by** a model-run tester (`coordinates_attrs_are_lost`).

**How it showed.** After a task wrote `ds['tas']`, `ds.lat.attrs` was empty.

**Cause.** The shared parts of a dataset were found by two class names, which missed `IndexVariable`.

**Fix.** Any class of xarray's that has an encoding counts.

**Cost.** None is known.

**Test.** The case of that name in `tests/libraries/cases/traces.txt`.
