# Going back after a failure lost a file, and earlier tasks' output

- **Found by** a model-run tester: `failure_deletes_scripts_file`, `failure_drops_earlier_output`.
- **Showed:** The script synced a later task's output, and then an earlier task failed. The path was a dangling link, with its bytes
  nowhere. Or it lacked all that tasks before the failure had written.
- **Cause:** Going back undid the publication. That had replaced a placeholder, whose file was deleted. And it went to what was last on
  disk, not to the last version before the failure.
- **Fix:** If a task may turn out to follow a failure, its path's old file goes back first and is then replaced, so the log keeps it like
  any other. After going back, `History.enter_overtaken` has the last versions before the failure published. A path that also keeps a later
  change is named.
- **Cost:** The syncs of a before-image, for such a publication over a file that the job began with. A freed version is made again.
- **Test:** `tests/files/test_changes_after_a_failed_call.py`.
