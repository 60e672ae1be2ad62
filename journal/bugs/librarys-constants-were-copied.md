# A library's constants and classes arrived as copies

**Found by** a model-run tester (`unit_is_a_copy`, `imported_mpmath_function`, `dateutil_zone_is_a_copy`,
`astropys_masked_constant`, `ctypes_array_keeps_its_type`, `polars_frame_from_array`).

**How it showed.** `q.unit is u.deg` was false, a difference of dates was an hour short, and three scripts crashed.

**Cause.** Only stateless objects of a class's own module went by name.

**Fix.** So now do a package's constants that know their names, the methods that it offers as functions, and compiled classes that
name no module. A `ctypes` array's type and a dateutil zone are asked for again. Any other zone stays one object within a call.

**Cost.** None is known.

**Test.** The cases of those names in `tests/libraries/cases/whole.txt` and in `tests/values/cases/objects.txt`.
