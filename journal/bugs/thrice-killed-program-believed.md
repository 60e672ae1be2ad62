# A program that was killed three times was believed

**Found by** a model-run tester, with `thrice_killed_program_drops_member`.

**It showed as** a total of 7 for 10, with status 0.

**Cause.** A kill that the hooks had seen counted only as a doubt, and the third doubtful attempt stood.

**Fix.** Such an attempt is void. After 32 in a row the job stops, resumably.

**Cost.** A program that the kernel always kills, as for memory, stops the job and gives no error to catch. An exit status such as
137 with no kill seen is still believed the third time, since a program may exit so by itself.

**Test.** `test_a_program_that_is_killed_again_and_again_is_never_believed`, in `tests/promises/test_programs_troubles.py`.

**Wrong guess.** At first every kill that no hook had seen being sent was void. That stopped a correct task whose static program ends
itself. Such a program, a terminal and a limit on CPU time send signals unseen, so with those a kill is still only a doubt.
