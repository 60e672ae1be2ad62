# A call with no trial read what an earlier one had left

**Found by** a model-run tester, with `model_remembers_a_drought`. It was listed as two proven limits.

**It showed as** runoff in the year after a drought, with status 0.

**Cause.** After a line's first trials had passed, only calls 32, 64, 128 and so on were tried.

**Fix.** Every call that would have found other state is tried. Doing only that would make an ensemble serial, since a trial runs
as its call retires. So what trials have shown of a line now only foretells later calls' true states, and their trials start from
those at once. Each is judged in its turn against the true state, so a wrong guess costs only time.

**Cost.** Twelve members of an in-process Fortran model take 23 runs where they took 13 to 15, and 34 if it leaves a unit open.
Their readers run again too. Each call's state passes through the script, so the time is quadratic for a cache in which every call
changes an entry of its own. Not mended: a call that uses a server or an untracked path gets no trial for a library's private
state. To refuse it would stop every task that downloads, and make it serial. That is listed as `library_state_gets_no_trial`.

**Test.** `test_a_later_trial_finds_what_the_first_ones_missed` and the test after it, in `tests/residue/test_faults.py`.

**Wrong guess.** A failed trial still took back all of its line's later calls. With a drought in every 37th of 500 calls that made 7,223 runs.
A failure that follows four good calls now runs only its own call again, which makes 1,012. On 16 slots, 200 such calls of 0.2 s took 9 s.
