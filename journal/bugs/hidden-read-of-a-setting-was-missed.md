# A read of a setting by a computed name was missed

**Found by** a model-run tester (`hidden_read_of_setting_is_missed`). 0.4.0 had refused it.

**How it showed.** The script printed 0 for 2, with status 0.

**Cause.** Only functions that spell a place's name counted as its readers.

**Fix.** So does any code that asks the place's owner for attributes by text, itself or through a helper beside it, and the user's own
such code. A place whose name and owner are both in one of the package's extension modules is not watched: the run starts again,
and those calls wait.

A first rule took any function that names the owner and uses `getattr`. In 715 of NetworkX's examples it blamed one that runs at
the import, which would have made every such script serial. The present rule blames none there. In 2,600 examples of six libraries
it added readers only to places that had one already. Not mended: `rare_call_misses_setting`. Such a call's state was fixed before
the change was known, and its result is not withheld, so only running every call again after each lazy start would show it.

We then tried to fail safe: to start again whenever a changed place has a maker and a reader, and calls of another function had been made
before the change was known. That ended the script's wrong answer. But of twelve plain ensembles with a final mean, the one that calls
`scipy.io.savemat` became serial, for scratch space. To spare such scripts needs a guess at which calls can reach the reader, so we took it out.

It is back for a number, flag or text that has replaced another value, and only if that other function has more calls than get a trial.
Ensembles with 18 sets of real libraries changed two places on the side: `savemat`'s bytes, and a count of NetworkX's that has no reader.
But the case `change-that-nobody-reads` became serial, and nothing at run time tells it from the bug. So the user's code must also name a
reader. That is a guess, which only ever adds a restart: a read through another routine is missed as before. Calls of the same function are still
missed, since every ensemble that makes such a change would be serial. The test is `untried-call-reads-a-change-that-was-not-yet-known`.

**Cost.** A script that has run such a reader for another attribute starts again, with its calls in the script.

**Test.** The cases with `shelf` and `probe` in `tests/ambient/installed/settings.txt`.
