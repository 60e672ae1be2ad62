# A task was remade in the batch that freed its output

**Showed as** "a done task ran again", from the simulator, for one seed of lost crews.

**Cause.** The check was wrong. A resumed script dropped a version, and a lost value then needed it again. The master's first append came 0.12 s later, so one batch had both the freeing and the task's new run.
A batch counts whole, but the checker judged the new run before it took in the freeing. The first guess, that the bound on a batch's freed extents had put them off, was wrong: this batch had them all.

**Fix.** The checker counts what the same batch frees as gone, as it does what an earlier one freed. It still judges each freeing by itself.

**Test.** `test_a_lost_crew_is_made_again_or_the_job_stops`, with its seeds unchanged.
