# A library met futures past the hundredth object

**Found by** model-run tests of values in memory and of large jobs.

**How it showed.** `yaml.dump` of an ensemble of 120 members wrote Python tags for 20 of them.

**Cause.** An implicit sync looked into only 100 nested objects.

**Fix.** Past 100, compiled code searches the rest to any depth, and the sync goes on if anything waits there.

**Test.** In `tests/script/cases/shortcuts.txt`: `library-gets-many-nested-objects`.

**Cost.** Each library call searches all that its arguments reach, so handing over each node of a linked graph takes
quadratic time: about 2 s for 4,000 nodes. The test of that went from 20,000 nodes to 4,000.
