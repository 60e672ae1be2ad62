# The collector closed an archive's file before the archive

**Found by** one run of `finalizers/archive-left-to-the-collector-after-a-large-input`, in a rehearsal of CI.

**How it showed.** One zip file of 24 had no directory, with status 0.

**Cause.** The worker collected garbage first, and closed archives afterwards. Finalizers run in the order of the collector's list, and a collection
during the task can put a file before the archive that writes to it.

**Fix.** Archives on declared outputs are closed before the collection.

**Tried first.** Flushing all open files before the collection too. Two tests then differed: Python itself drops the buffer of a file in a cycle.

**Test.** `test_an_archive_is_closed_before_the_collector_can_close_its_file`, which forces that order.

**Cost.** None.
