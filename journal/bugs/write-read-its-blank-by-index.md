# A `Write` task read its blank through an index

**Found by** a model-run tester (`write_reads_blank_by_index`, `write_keeps_its_boundary`).

**How it showed.** `before = out[land]` and then `out[:] = ...` left NaNs in `before`, with status 0.

**Cause.** The proof took every subscript for a view, and stopped at the statement that fills the array. An item or a mask's
selection is a copy. It also took `np.sum(x, 0, None, out)` for a look.

**Fix.** Variables from before the fill are checked to the function's end. Only a sum's first argument is a look.

A second tester (`write_returns_blank_item`) showed that such a variable could still be returned, or printed after a filling loop. Once any variable may
hold a part, neither passes.

**Cost.** A task that takes a view before the fill, and reads it afterwards, acts as `ReadWrite`.

**Test.** The cases of those names in `tests/script/cases/overwrites.txt`.
