# A colleague's file was replaced

**Found by** model-run tests of the script's files and of shared clusters.

**How it showed.** A task's output replaced another account's file of mode 644 in a group's folder. Line by line that
is a PermissionError.

**Cause.** Only the owner's write bit was looked at, and a rename needs only the folder.

**Fix.** Another account's file is never set aside. If it may be written, that is done in place, so it stays hers. If
not, the call waits, and a write that was no replacement raises PermissionError.

**Test.** `tests/files/test_sharing_folders.py`.

**Cost.** Calls that write a folder with such a file wait. The error comes at the call and not inside the task, and
ends the run even if it is caught.

**Since.** The error ended the run even if the script caught it, since it came only when the file was put on disk. The call now says, apart from its
fingerprint, that the file is forbidden, and the task's own `open` fails unless it has replaced the file. Test:
`test_a_task_may_replace_anothers_file_but_not_write_it`. A file inside a directory argument is as before.
