# An accumulator's own `add` ran after its task

**Found by.** A model-run tester, with `accumulators_method_changes_operand` and `accumulators_method_reads_later_file`.

**How it showed.** Draws of 85, 85, 85 for 85, 63, 51, and a sum of 15.0 for 9.0.

**Cause.** Any method was put off by its name alone.

**Fix.** Only the methods of Python's own containers are put off. If the script finds other code on an update's way: the
call runs as `ReadWrite`, so such calls run one after another. A replay that meets a method which the script could not
see raises `Unfit`.
So does one in which an operator of the user's changes its operand.

**Test.** The cases of those names in `tests/conformance/cases/accumulate.txt`, and
`method-of-a-part-changes-its-operand`.
