# The inputs of tried calls filled the stores

**Found by** a model-run tester, with `tried_inputs_fill_stores`.

**It showed as** a stop of a 16-stage pipeline that keeps one field.

**Cause.** Those inputs stayed until the job's end, in case a new kept worker had to run the calls again.

**Fix.** When the disks run low, the large ones that nothing else needs go. The ledger notes that, and a new kept worker then
leaves those calls out. Remaking the inputs was rejected: a random maker would cost done results.

**Cost.** After low disks and the loss of that worker, a trial cannot find a dependence on a call that is left out.

**Test.** `test_the_inputs_of_tried_calls_do_not_fill_the_stores`, in `tests/residue/test_private.py`.
