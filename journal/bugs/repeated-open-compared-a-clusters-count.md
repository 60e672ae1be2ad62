# A test compared a count that a timer raises

**Found by** CI, where `test_a_late_copy_of_a_fresh_open_cannot_discard_a_later_run[site-etcd]` was the only failure of a whole run. No rehearsal had shown it.

**Showed as** two answers to one `OpenJob` that were not equal.

**Cause.** The test was wrong. An answer holds the records' count of departures as it stands when the head answers. Each head raises that count at its first
sweep, and again after it has settled, four seconds after its start. The test failed if a rise fell between its two requests. With a pause of eight seconds
between them, it failed on all three stores, and only that field differed.

**Options.**

| Option | Verdict |
| --- | --- |
| Keep the count in the claim, so that a repeat gives the old one | It changes a stored format for no gain. A master takes the count before it has any result, so the later one is right too |
| Wait in the fixture until every head has settled | The other tests would no longer meet a head that is settling, and a later test restarts the heads |
| Compare every other field, and require that the count has not fallen | Chosen |

**Test.** The same one. The id, epoch, length, first epoch and discarded job must still be equal, so a repeat that made a new job or a new run fails it.
