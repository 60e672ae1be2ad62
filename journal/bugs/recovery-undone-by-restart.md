# A restart undid `recover --from`

**Found by** a model-run test of the operator's tools.

**How it showed.** The two heads that had been given up came back, never rejoined, and won at the next
restart. All that was recorded since the recovery was lost.

**Cause.** Logs were compared by term and index across a recovery, which nothing recorded.

**Fix.** Each recovery begins a generation, which the `voter` mark holds with a checksum. A log of an earlier
generation counts as none. With two disks, the generation is written only once there is a majority, or the
first to write it would disown the second.

**Test.** `tests/cluster/test_recovery.py`.

**Cost.** `Recover` and `Standing` have a new field. An empty mark, as earlier releases wrote, is generation
0. Two recoveries that share no head are ordered by the operators' clocks.
