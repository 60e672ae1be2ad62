# Full stores did not stop the job

**Found by** a full run of CI on a5579bf3.

**How it showed.** Both forms of `test_what_a_resume_needs_does_not_give_way` were still at "0 running", with calls waiting, after 180 s.
They should stop after about 60 s. They had passed in the full run on 67e4d8bc.

**Cause.** Not known. Both ran in one pytest worker, one after the other, so something that an earlier test left in that process may matter.
Eight runs of the first form by hand each ended after about a minute.

**Open.** The test is unchanged.
