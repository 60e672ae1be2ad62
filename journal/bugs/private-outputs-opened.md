# Private outputs became readable by all

**Found by** a model-run test of shared clusters.

**How it showed.** A file of mode 600 that a later task rewrote, a folder of mode 700 that one filled, and a private
folder made for an output all got the usual modes.

**Cause.** A write did not see the version before it, and folders above an output were made anew.

**Fix.** After a task whose code sets permissions, writers of the path are given its version. The worker reports an
unusual mode of the folder that a task made for its output.

**Test.** `tests/files/cases/publishing.txt`, `private-outputs-stay-private`.

**Cost.** Those writers wait. A chmod inside a library or a compiled program is missed, if a later task only writes the
path.
