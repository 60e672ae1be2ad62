# A row that was added through a link, which was then removed, was lost

- **Found by** a model-run tester. 0.4.0 has it too.
- **Showed** as the file's other name lacking the row, with status 0.
- **Cause.** A task's ticket has only the last state of each path.
- **Fix, in part.** A call that adds to a linked file and removes that name runs in the script.
- **Cost.** So does one that removes such a name first, and then adds to a new file there.
- **Test.** `a-row-is-added-through-a-link-that-is-then-removed` in `tests/files/cases/twins.txt`.
- **Left.** Overwriting, which leaves the same flags as a plain removal: `write_through_removed_link_is_lost`. So is an earlier task's link that
  is not yet on disk, as another model-run tester showed.
- **Later.** The view now notes, as a name goes, whether the task had changed that file and the disk has a second link to it. That covers
  overwriting and replacing, and ends the cost above. Only the pending link is left.
