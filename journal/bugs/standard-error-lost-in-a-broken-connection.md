# Standard error was lost in a broken connection

**Found by** CI: `tests/promises/test_orphans.py::test_a_paused_master_takes_what_had_ended_before_the_nodes_missed_it` failed
with four of six tasks' lines missing. It failed 1 run in 6 on three loaded cores.

**Cause.** The tasks ended while the master was paused, so their text was sent, and lay in its sockets when the nodes hung up.
Whether the master read that on waking was a race with its own writes, since asyncio drops a connection whose write fails.
The tasks' outcomes were kept until the ledger had them, and were adopted. Their text was kept only if it came after the
break. The bug is as old as adoption, and a cut network loses text the same way.

**Fix.** A node's text for a job is one numbered stream. It keeps what has had no `Shown`, and sends it again when the same run
attaches. The master leaves out the bytes that it has had. Sending again without numbers would show lines twice whenever the
master wins the race, and reading the socket to its end would not help with a cut network.

**Test.** `test_standard_error_that_was_lost_on_its_way_is_sent_again` empties the paused master's sockets. It lost all six lines
before the fix. The older test covers the other order, in which each line must appear only once.

**Cost.** Two numbers in each `Stderr`. A later run no longer shows what an earlier run's tasks wrote with no master.
