# A task ran three times in one resume, with no fault (open)

**Found by** a rehearsal of CI, once, on Python 3.14 under heavy load. The job was begun by 0.3.1, and edited.

**Cause.** Not known. The logs show one resumed run, and no lost node. The test stopped before it compared the answer.

**Tried.** 313 repeats under load did not show it.

**Test.** `test_a_job_of_an_earlier_release_may_be_edited_before_it_resumes`. Too many runs of that task are an expected failure.
Its other checks still fail it, the comparison with line by line among them.
