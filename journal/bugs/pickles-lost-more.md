# Libraries' pickles lost names, chunks, bits and hooks

**Found by** a model-run tester (`stacked_index_keeps_name`, `polars_sum_keeps_its_bits`, `rigid_transform_keeps_its_bits`,
`memmap_keeps_its_file`, `gradient_hook_is_dropped`, `geometry_stays_prepared`, `grouped_table_loses_groups`, `wcs_is_rounded`,
`sympy_values_are_rebuilt`).

**How it showed.** Each gave another answer, with status 0.

**Cause.** A library's own pickle was taken for the whole object.

**Fix.** Four general rules. Arrays of floats that a pickle gives to a constructor are laid over what that makes. A private
attribute that a property shows, and that no constructor sets, travels too. A value that its `__new__` remakes as an unequal one
cannot travel, except that SymPy's are built unevaluated. The floats of a compiled part that has no pickle are compared with a
copy's. The other finds have rules of their own, or keep their calls in the script. Detecting polars's chunks would have made any
frame from `read_csv` serial, so they are sent.

**Cost.** Calls that get a tensor with hooks, or a WCS that its header rounds, run in the script. A polars frame is pickled once
for each chunk of each column. A SymPy expression is rebuilt once as it is encoded. A memory map's file name is part of the
fingerprint.

**Test.** The cases of those names in `tests/libraries/cases/whole.txt`.
