# A change to a read argument passed for a cache

**Found by** a model-run tester (`reordered_categories_go_unnoticed`, `changed_colormap_goes_unnoticed`).

**How it showed.** A forgotten `ReadWrite` was neither refused nor kept.

**Cause.** pandas' `equals` ignores the order of categories. A private attribute that had been `None` counted as a cache unless a
property showed it.

**Fix.** Categories are compared in order. An attribute that is named after a `set_` method is compared by its `get_` method.

**Cost.** None is known.

**Test.** The cases of those names in `tests/libraries/cases/traces.txt`.
