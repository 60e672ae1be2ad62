# A filter for a library's warning did not travel

**Found by** a model-run review of the code.

**How it showed.** A task returned a number where the warning should have been an error.

**Cause.** All such filters were taken for those that the library sets.

**Fix.** They travel with the name of their class, which needs no import. The stand-in class can be
pickled: a model-run review showed that scikit-learn sends the filters to its pools.

**Test.** `tests/ambient/cases/differences.txt`

**Cost.** None.
