# A resume's listing lacked the inputs that the script had removed

**Found by** a model-run test of resumes. 0.2.0 was right.

**How it showed.** `for raw in glob("in/*"): results.append(read(raw)); run(program); os.remove(raw)` was stopped half
way. The resume listed only the rest, and ended with half of the results.

**Cause.** The removal passed for a done-marker, which stands if its lines start a program. The same happened with no
program, if a task did the listing and another read the file undeclared: that read is heard of only after the removal.

**Fix.** The removal of a listed file that a task has read does not stand if the loop's text shows that it gathers
something in memory (`Branches.gathers`). A file that a task has listed is kept if the script removes it while tasks are unsettled.

**Test.** `test_a_listing_has_the_inputs_that_tasks_read_and_the_script_removed`, in
`tests/files/test_inputs_of_a_resume.py`.

**Cost.** The programs in such a loop run again, as in 0.2.0, so one that appends does so twice. A removed file that only
a program has read is still gone. So is one of a loop that gathers out of sight, as in another module's variable.

**Tried.** Putting every such input back made `cat out >> all` double its rows in loops that needed nothing back.
