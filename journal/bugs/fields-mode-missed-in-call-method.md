# A field's mode was missed in `__call__`

**Found by.** A model-run tester, with `fields_mode_missed_in_call_method`.

**How it showed.** The task was refused for changing a read argument.

**Cause.** Only methods that the code names were followed.

**Fix.** A call, subscript, `with`, loop or `+=` on a variable also leads to the special methods behind it.

**Test.** The case of that name in `tests/declared/cases/fields.txt`.
