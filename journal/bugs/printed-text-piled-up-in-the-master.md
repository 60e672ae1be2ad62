# Printed text piled up in the master

**Found by** a model-run tester (`printed_text_piles_up_in_the_master`).

**How it showed.** With a slow reader, 1,000 MB of text took up to 519 MB. In CI,
`test_printed_text_waits_on_the_nodes_while_the_script_is_behind` failed 5 loaded runs of 24.

**Cause.** A connection counted as free between its transport's `resume_writing` and the flush one turn later. Each step of the
master in that gap queued 8 MB more.

**Fix.** It is congested while anything waits.

**Cost.** None is known.

**Test.** `test_a_connection_is_congested_until_all_that_waits_has_left`.
