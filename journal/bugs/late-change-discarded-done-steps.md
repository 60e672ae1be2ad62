# A late change to a cache discarded done steps

**Found by** a model-run tester.

**How it showed.** After 600 unseeded steps that read a cached dict, a task changed it. The steps ran again, gave other results, and the job
stopped and discarded them, with no fault. A compiled model's setting did the same.

**Cause.** Only a line that *changed* such state was kept from being trusted. A reader's line was trusted after 256 calls, so the input of the
first step after the change lay inside a unit, and was never stored.

**Fix.** No line that uses a cache of the user's or a compiled library's state is trusted. To wait for a second function that reaches the same state
would cost less, but would miss a step that makes the change itself.

**Test.** `test_a_late_change_to_a_cache_redoes_no_step_before_it`.

**Cost.** Each such call's inputs are stored until it has been checked. On a loaded machine, 2,400 steps that only add a cached number to 2 MB took 32 s for 14 s,
and stored 6.8 GB at the peak for 1.4 GB. 20,000 steps on 800 bytes were no slower.
