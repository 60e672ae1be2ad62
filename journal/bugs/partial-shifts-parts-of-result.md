# A `partial` shifted the parts of a result

**Found by** a model-run tester (`partial_shifts_results_parts`).

**How it showed.** In `{**cfg, 'best': x}`, `lower` was `upper`, with status 0.

**Cause.** A compiled object makes its `__dict__` when first asked, and its pickle then has one more object. A worker asked
between numbering a result's parts and storing them.

**Fix.** The `__dict__` is made before every pickle, so it does not matter who asks or when. A sync that would put an object of
another class in a copy's place is `Unfit`.

**Cost.** Calls that get a `partial` have other fingerprints than in 0.4.0.

**Test.** `partial-does-not-shift-the-parts-of-a-result`, in `tests/values/cases/objects.txt`.
