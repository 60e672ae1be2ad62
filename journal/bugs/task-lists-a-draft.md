# A task found Tessel's draft in a folder

**Found by** a model-run test of the clients.

**How it showed.** A task listed `out/` while another's output was being put there, and returned `.tessel-TAG.new` among the files.

**Cause.** The check of a listing leaves Tessel's own names out, and the listing that the task got did not.

**Fix.** The task's view leaves them out too.

**Test.** `tests/files/test_sharing_folders.py`, `test_no_task_finds_a_draft_in_a_folder`.

**Cost.** None. Static programs, which are traced, still see such names.
