# A second go found folders with new times

- **Found by** a model-run tester.
- **Showed:** A script that printed a folder's time, and then made a file there, printed the first go's time of making it.
- **Cause:** The undo does not log folders' times.
- **Fix:** The record that a path was asked about holds its time. A later go gives that back to each folder that the last changed, unless a stranger has changed something in it.
- **Later:** A resume does so too, but not for a folder that anyone has changed since the stopped run's end. The undo already noted those. Test: `resume_finds_folders_old_times.sh`.
- **Not done:** A time that only tasks asked for is not restored.
- **Test:** `test_folders_have_the_times_that_the_first_go_was_told`, in `tests/script/test_going_again.py`.
