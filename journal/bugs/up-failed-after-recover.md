# `tessel up` failed straight after `tessel recover --from`

**Found by** a model-run tester of the operator's tools.

**It showed as** status 1, with advice to run the very command that had just been run, while the head copied large records.

**Cause.** `up` gave up as soon as any head asked for an operator. The recovering head kept that complaint during its copy, and a head
that `up` had just started had not heard the order.

**Fix.** A head drops the complaint when it gets the order, and `up` gives up early only if all the live heads make it.

**Test.** `test_up_waits_for_a_recovery_that_is_under_way`.
