# A task's rename parted a file from its hard links

- **Found by** a model-run tester (`rename_splits_hard_link`).
- **Showed** as a later append that the file's other name lacked.
- **Cause.** A task's rename of an undeclared file reached the script as a removal and a new file.
- **Fix.** The view notes by inode which private file stands for which of the script's, and the write says so. The script keeps
  such a file under a spare name, and then puts it in the copy's place.
- **Cost.** Only for files with several names, or that the script has open. Its later rows were lost, as a model-run tester's
  `rename_loses_scripts_later_rows` showed.
- **Test.** `tests/files/cases/twins.txt`.
- **Later.** So it is for a rename within a `ReadWriteDir`, which the worker's pins show, and for a file that was overwritten first.
- **Into a declared path,** the output cannot say which file it was. So such a call is unfit if the file has another name, and its line runs
  in the script. A run that cannot start again stops, even if nothing would have shown the split. Test: `a-linked-file-is-renamed-to-an-output`.
- **Left.** `declared_rename_splits_hard_link`: a rename out of a declared path, and a task that also moves something to an
  untracked folder, where the inode could be freed unseen.
