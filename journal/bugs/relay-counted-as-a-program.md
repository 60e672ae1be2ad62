# Tessel's relay counted as a program of the script's

**Found by** a full run of CI on 8b9d6170, in `test_an_edited_script_reads_what_the_last_run_left[program]`, which is also its test.

**Cause.** A run does not start again while one of its programs lives. The relay of recorded programs' output passed for one.

**Fix.** It is left out.
