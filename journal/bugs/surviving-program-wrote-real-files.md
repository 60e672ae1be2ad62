# A killed attempt's program wrote the user's own file

**Found by** a model-run test of the core. 0.2.0 was right.

**It showed as** a row that a declared file had twice, after a worker was killed, or after Ctrl-C and a resume. The task ran
a shell script under `timeout`.

**Cause.** `timeout` makes a process group, so the script outlived its worker. Each program that it then started could not
join the worker's view, and went on without one, as it must in a container or on another machine.

**Fix.** The table says whether the worker has a unit. If so, a new program is also told which machine and process namespace
the worker is in. One that is in the same, and finds the worker gone, kills its own process group. Having the template kill
the survivors was not chosen: it leaves a gap, and the template may have been killed too.

**Test.** `tests/promises/test_programs_troubles.py`.

**Cost.** A daemon that an earlier task of that worker started ends in the same way. A survivor that starts no program runs
to its end, as before, and writes only to the view.
