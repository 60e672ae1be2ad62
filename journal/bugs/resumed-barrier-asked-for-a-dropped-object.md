# A resume's barrier asked for an object that the script had dropped

**Found by** a model-run tester.

**How it showed.** Full stores stopped a job. With room again, its resume ran done members again. They were unseeded, so the
job stopped once more, and they were discarded.

**Cause.** A run that is short of room lets go of objects that only a caught failure's frames or a cycle hold, and so frees
their versions. The resume had room, still held those objects, and its barrier brought them up to date.

**Fix.** If a barrier finds that an object's version is freed, it first tidies as such a run does.

**Test.** `tests/runtime/test_no_room.py::test_a_resume_with_room_does_not_ask_for_objects_that_were_let_go`.

**Cost.** In a resume, a barrier with written objects asks the master one more question. If any is freed, it collects garbage.
