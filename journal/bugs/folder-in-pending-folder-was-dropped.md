# An undeclared folder in a pending one was dropped

- **Found by** a developer, while testing `missing-input-had-a-folder.md`. 0.4.0 has it too.
- **Showed** as a missing folder, with status 0, after a task's `os.makedirs("run/plots")` in an earlier call's `WriteDir`. A model-run tester then
  found that a later call with an output there met no folder, which 0.4.0 had assumed. With inputs treated alike, a reader's `isdir` became wrong too.
- **Cause.** `_make_folder` skips a path that a pending one covers, and a worker took the pending version for the whole truth.
- **Fix, in part.** A folder that a pending version lacks is a belief, which is checked. The script remembers those that tasks have made.
- **Cost.** A call with a path in such a folder runs twice, unless it makes sure of the folder itself.
- **Test.** `later-calls-find-a-folder-that-a-task-made-in-a-pending-one` in `tests/undeclared/cases/writes.txt`.
- **Tried and undone.** Starting again in the script, unless a pending output lies in the folder. That was right, but the tester's members, which each make
  sure of `run/figs` for a later call, became serial. With an untracked path they would have stopped. An empty folder that is missing is the lesser harm.
- **Second fix.** The remembered folders are made when the script takes the pending one, unless a later version lies over them.
  Test: `a-folder-that-a-task-made-in-a-pending-one-is-kept`.
- **Left.** A later call that declares the pending folder, or the script's deferred `rmtree`: `folder_made_in_pending_one_is_dropped`. Those get
  versions, and the folder is in none.
