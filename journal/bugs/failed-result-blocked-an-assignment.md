# A failed result blocked an assignment

**Found by** a model-run tester (`failed_result_cannot_be_replaced`).

**How it showed.** After a failed loop, the cell `flux = 0` raised the old error.

**Cause.** IPython looks at the value of a lone line's first word, which was the failed future.

**Fix.** The targets of an unpacked call are now found behind the gate's hook.
A name whose earlier value has been freed is deleted. That value is still lost: to keep it, every result of a loop would
have to be stored until the cell ends.

**Cost.** None is known.

**Test.** `test_a_name_whose_last_value_is_gone_can_be_assigned`.
