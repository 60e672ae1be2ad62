# A far rank reads its own machine's file, unchecked

**Found by** a model-run tester of the operator's tools.

**How it showed.** The function's machine had the script's version of an undeclared file, and the other machine an older
one. The ranks read `new` and `old`, with status 0. A file that the far machine lacked or alone had, and a listing, were
wrong too, once each.

**Cause,** from reading. The view's table has one status for each path. `Replica.become` hands the leader's to the
assistants, and `tessel_view_merge` in `intercept/table.c` keeps the first. So only one machine's finding is checked.

**Open.** `tests/open_bugs/scripts/far_rank_reads_own_machines_file.sh` shows it.
