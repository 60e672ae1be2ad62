# A mode inside a generic alias was misread

**Found by.** A model-run tester, with `mode_inside_generic_alias`.

**How it showed.** `Maybe[ReadWrite[list]]` was refused for a change to a read argument.

**Cause.** The alias was taken for a container.

**Fix.** Its value is read, with its arguments in place of its parameters.

**Test.** `tests/script/test_newer_pythons.py`.
