# A task was remade in the batch that freed its output

**Showed as** "a done task ran again", from the simulator, for one seed of lost crews.

**Cause.** The check was wrong. A resumed script dropped a version, and a lost value then needed it again. The master's first append came 0.12 s later, so one batch had both the freeing and the task's new run.
A batch counts whole, but the checker judged the new run before it took in the freeing. The first guess, that the bound on a batch's freed extents had put them off, was wrong: this batch had them all.

**Fix.** The checker counts a version that the same batch frees as gone, if the script has dropped it, has not synced it, and every reader was done before this batch.
Those are the terms on which an earlier batch could have freed it, so the verdict is the one that two batches would have had.
The first fix left those terms to `_freed`. But that passes over a version which the same batch stores again, so a wanted value could have been freed and remade unnoticed.

**The product** was right. In seed 14, the third run remade versions 14, 15, 17 and 18, and was killed. The fourth found them dropped and with no reader left, and gave them up.
Only then did it learn that version 153 had no copy, whose lineage leads through them.

**Test.** `test_a_lost_crew_is_made_again_or_the_job_stops`, with its seeds unchanged.
In a one-off trial on that seed, the complaint came back when 14 and 15 were marked as held by the script, or as synced, or were left out of what the batch frees.
