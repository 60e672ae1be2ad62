# A call retired before the script had noted its objects

**Found by** a failure of the case `a-task-deletes-what-another-has-filled` in a full run of the suite. Delays that a model then
put into the script's thread showed this race.

**It showed as** a cached property with a later value, 1.0 for 1.5, with status 0. The suite's failure was a refusal, which the
delays did not repeat, so that it has the same cause is an inference.

**Cause.** A call joins the batch before its objects get their names. Another thread could send it meanwhile, and on a busy
machine it could come back first. Its property then seemed to belong to another object.

**Fix.** Other threads leave that call, and all drops, for the next batch.

**Cost.** One more Python call for each task call.

**Test.** `test_a_call_cannot_retire_before_the_script_has_named_its_objects`, in `tests/residue/test_ordinary.py`.
