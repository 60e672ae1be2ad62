# A set's order: a rerun on resume, or a wrong label

A set of objects, or of strings under a random seed, has another order in each run. A resume must either run a call with such
a set again, or take a result that was made in the old order. That result is right for `sum(sites)`, and wrong for a list
that the script zips with the set. Both tasks only iterate, so nothing tells them apart but running them.

Leaving the order of objects out passed `set_of_objects_reruns_done_calls`, and failed `set-of-objects-keeps-its-order`.
Sending the order under a random seed passed `set_loses_order_under_random_seed`, and failed two cases of
`test_same_command_skips_what_was_done`. Both were taken back.

Three more were only thought through. An order that travels outside the fingerprint moves the wrong label to the resume.
Sorting the script's own set at the call breaks a list or a loop that was begun before it. A hook on iteration misses
`dict.fromkeys`, `pop` and compiled code.

So both entries stay. A resume under another fixed seed is no fault: line by line, the call then gets another order.

Both changes were tried once more, later, with the same outcome. Each entry passed. Three cases in which a set of objects keeps
its order failed, and so did `test_same_command_skips_what_was_done[python-interrupt]`.
