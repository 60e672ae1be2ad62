# An array and its view became copies in an accumulator

**Found by.** A model-run tester, with `accumulate_splits_array_and_view`.

**How it showed.** 288 for 15. A stored iterator also came back as a list.

**Cause.** Each operand was encoded alone.

**Fix.** Stored arrays whose memory overlaps are encoded once more, together, and the replay fills those. That doubles
their share of the log. An iterator is listed only for an operation that goes through it.

**Test.** The case of that name in `tests/conformance/cases/accumulate.txt`.
