# A unit came back as a copy

**Found by** a model-run tester of everyday scripts.

**How it showed.** An ECSV file of tasks' tables spelt a unit out where it has an alias line by line, and `is` was
false. The status was 0.

**Cause.** `values/singletons.py` sends by name only objects that lie in their class's own module, and `is` is checked
only for numbers, strings and their like.

**Open.** `tests/open_bugs/scripts/unit_is_a_copy.py` shows it.
