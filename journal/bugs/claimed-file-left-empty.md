# A file that the script claimed with "x" stayed empty after a resume

- **Found by** a model-run test of the operator's tools: `claimed_file_left_empty`.
- **Showed:** The script skipped members by catching the error of `open(name, "x")`, and stopped with one open. The resume skipped it.
- **Cause:** Such an opening had no guard, so no rule for markers applied.
- **Tried and undone:** The attempt counted as a look, as it does for a folder or a link. A model-run review found that claims
  then went back, so a resume doubled the untracked rows that they had guarded.
- **Test:** An expected failure.
