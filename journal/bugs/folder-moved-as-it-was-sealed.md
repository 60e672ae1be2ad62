# A folder that was renamed during its seal lost the seal

[An earlier fix](folder-moved-before-the-seal.md) made the watcher follow a job's folder, and make the seal again if the folder had moved.
But it checked the folder's identity and saved the seal after that loop. A rename in those few milliseconds ended the watcher with
no seal, and a test that renames a stopped job's folder failed now and then.

Saving is now inside the loop. `test_a_folder_may_be_renamed_while_its_run_is_being_sealed` renames the folder at just that point, and
fails without the fix. A first version renamed it as the seal was made, which the loop already handled. It costs nothing.
