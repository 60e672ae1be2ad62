# A task could not write in a folder that it had just opened

**Found by** `test_a_task_protects_a_folder_that_it_has_made`, which failed once on a busy machine.

**How it showed.** One task makes an undeclared folder and protects it. The next makes it writable, and got `PermissionError` as it wrote there.

**Cause.** The second task was given a private folder with the protected mode. The first retired while it ran, so the disk then had the
folder too. Its `chmod` reached only one of the two, and a new file needs both.

**Fix.** The mode that a task sets for a given folder holds for both. Hiding the disk there would also do, but changes what every read below it reports.

**Tests.** `test_a_task_opens_a_protected_folder_that_reaches_the_disk_meanwhile` has the folder arrive before the `chmod`, and after it. Both failed.
