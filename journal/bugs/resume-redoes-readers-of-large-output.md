# Each resume runs the readers of a large undeclared output again

**Found by** a model-run tester.

**How it showed.** A task wrote 70 MB, the script synced its name, and members read it undeclared. An unedited resume said that it
"has changed since", ran them again and printed other values, with status 0. The same goes for a synced declared output, a file
that the script wrote, and a file of 3 MB whose status alone was read. With 60 MB, the resume prints the same.

**Cause.** Such a read has no digest, so `Checker._is_same` in `paths/undeclared/checks.py` compares times. The resume itself has
written the file anew.

**Open.** `tests/open_bugs/scripts/resume_redoes_readers_of_large_output.sh` shows it.
