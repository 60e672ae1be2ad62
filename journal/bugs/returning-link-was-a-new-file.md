# A hard link that came back was taken for a new file

- **Showed:** A task makes a hard link, and calls after one that fails write the file and remove the link. The resume said that someone else had changed the file. `c57ca8d3` was right.
- **Cause:** Going back moves the link in from the store. The observer knew such a file again only if it was older than the run. So it gave this one a new identity, and its other name seemed to have been replaced.
- **Fix:** It also knows one that the log of steps has kept.
- **Test:** `test_a_hard_link_that_comes_back_makes_no_strangers_file_of_its_other_name`.
