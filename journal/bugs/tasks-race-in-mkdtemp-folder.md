# Uses of the script's `mkdtemp` folder were not in order

**Found by** a model-run test of undeclared files.

**How it showed.** One task wrote in such a folder and the next found it empty. A task saw files that the script added
after the call. The script looked for a task's file before it was there.

**Cause.** Tasks use TMPDIR in place and unwatched, so nothing can be checked or taken back. Following those paths was tried, and
broke locks and sockets: see `mkdtemp-folder-gone-early.md`.

**Fix.** Waiting, in `undeclared/turns.py`. Once the script has such a path, each call is searched for texts that name it: in its
arguments, the user's objects, the globals of its code, and the working directory. A later call, or a use by the script's main thread,
waits for the calls that name an overlapping path, unless both only read. A declared output there is put on disk first. There is no wait for
a call whose result is an argument, nor between calls that each declare a path in the folder, whose views follow it.

**Test.** `tests/conformance/cases/temporaries.txt`, and `tests/undeclared/test_parallelism.py` for what must stay parallel.

**Cost.** Tasks that write, and are all given one such folder, run one at a time. In a script that has such a path, each call
pays for the search, which stops at 1,024 objects.

A call that takes a writer's unsynced result may get the path from it. Later uses wait for that call, but it waits for no others:
or else an ensemble that shares one such result would be serial.

**Left.** A path that is only in a library's object or the environment is missed. So is a write by a task whose
own code has no word for writing, and a task's use of a folder above the path that it was given.

**Tried and undone.** Searching the environment variables that a task's code names. A model-run review showed that ensembles which share one
`SCRATCH`, each member with a subfolder, then ran in order.
