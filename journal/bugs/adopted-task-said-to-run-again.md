# An adopted task was said to have run again

**Found by** a model-run tester, as a lead.

**It showed as** "was run again after a loss", for a task that uses a server and had run once through a pause of its master.

**Cause.** `Repeats` noted the attempt as lost when the connection broke, and was not told of its adoption.

**Fix.** It counts lost attempts, and an adoption takes one off. A rival that is recalled for an offer counts as lost, since it may have begun.

**Its first form dropped a true notice,** as another tester found: an adopted unit that its node then gave up was excused, as if it had
not begun. It now counts as lost.

**Test.** `test_an_adopted_task_is_not_said_to_have_run_again`.
