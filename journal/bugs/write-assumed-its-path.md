# A write assumed what was at its path

- **Found by** a model-run tester (`write_ignores_link_and_mode`, `append_replaces_new_link`, `file_replaces_folder_of_results`).
- **Showed** as a link or a full folder replaced by a file, and a 0600 file opened to all.
- **Cause.** The check skipped appends, pending folders, files in a folder from `makedirs`, and all that no task had changed. A
  folder's rename did not claim its new name.
- **Fix.** Each write is a read of its path's kind and mode, and such a rename is a read of the name's absence.
- **Cost.** A task runs again if its node lacks a file with an unusual mode that it overwrites. Over 1 GiB, the run stops and asks
  for a declaration.
- **Test.** Four cases from `writes-keep-links-and-modes` on, in `tests/undeclared/cases/dependence.txt`.
- **Rejected.** Keeping the disk's mode as the file is published: the task may have set the usual one itself.
