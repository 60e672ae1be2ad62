# A resume missed the original of a hard link that the job had made

- **Found by** the generator of histories, in three seeds of a thousand. Six scripts by hand had failed to show it.
- **Showed:** "its original is missing", after a run had been undone, put back, and was to be undone again.
- **Cause:** It takes a link that is made, removed and made again. The first undo finds the same file under that name, and so deletes the removal's image as unused. It then turns the leftover into a copy. Once that is back, the name has another inode, and the image is wanted.
- **Fix:** An image is not missed if the run had made that name as a link to the same file, whose old name is there.
- **Test:** `tests/resume/cases/relinked_name_survives_a_withdrawal.sh`.
