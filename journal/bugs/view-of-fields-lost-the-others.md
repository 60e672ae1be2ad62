# A view of some fields lost the field between them

**Found by** a model-run tester (`fields_view_loses_other_fields`).

**How it showed.** After `turn(cells[['u', 'v']]); turn(cells)`, the third field held a worker's unset memory.

**Cause.** A contiguous region was taken to hold all its bytes, even if its dtype had holes.

**Fix.** Such a region covers only its own layout.

**Cost.** None is known.

**Test.** The case of that name in `tests/script/cases/written.txt`.
