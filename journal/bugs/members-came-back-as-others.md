# A written list's members came back as new objects

**Found by** a model-run tester (`written_list_replaces_its_members`).

**How it showed.** Notes that the script kept by a weak key or by `id` were gone.

**Cause.** Only members with another strong reference were filled in place.

**Fix.** So are those with a weak one, and those whose `id` the user's code has taken.

**Cost.** None is known.

**Test.** The case of that name in `tests/values/cases/objects.txt`.
