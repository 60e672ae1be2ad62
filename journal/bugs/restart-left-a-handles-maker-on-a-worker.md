# A restart left the maker of a lost handle on a worker

**Found by** CI. It never reached a release.

**How it showed.** After the run had started again, a writer's compressor lacked what a reader had put in, with status 0.

**Cause.** The refusal blamed only the call that made the handle anew.

**Fix.** It blames the calls that filled the attribute too.

**Test.** `a-writer-would-lose-a-readers-hidden-state`, in `tests/residue/cases/reopened.txt`.
