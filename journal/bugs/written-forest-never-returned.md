# A call that wrote a fitted forest never returned

**Found by** a model-run test of values and libraries.

**How it showed.** With `ReadWrite` on a fitted scikit-learn tree, forest or neighbours model, the script spun for ever.

**Cause.** Such objects make new views of their memory each time they are pickled. The plan listed those of one pickle,
took those of the next for aliases of them, and began again.

**Fix.** Once a call seems to have aliases, its written arguments are walked twice. Views that each walk makes anew, of
the same memory, count as part of the pickle. If one is of an array that the pickle leaves out, the call is refused, since
the script may hold that array and no write could reach it.

**Test.** `tests/libraries/cases/pickled_views.txt`.

**Cost.** Two more walks of the written arguments, in calls with aliases.

**Rejected.** Keeping the first view as a member: a sync would write through it, into memory that the tree may have freed.
