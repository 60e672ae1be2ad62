# A notice could cut a task's line of standard error in two

**Found by** one run of `test_every_line_of_standard_error_arrives_whole`, in a rehearsal of CI.

**How it showed.** 200,001 lines arrived for 200,000. The text was not kept, so the cause is inferred from that count and the code.

**Cause.** The master wrote up to 1 MiB at once to the pipe that the script writes its notices to. A pipe keeps only `PIPE_BUF` bytes together.

**Fix.** It writes whole lines, up to that many bytes at a time. A longer line can still be cut.

**Test.** `test_lines_are_relayed_in_writes_that_no_notice_can_cut`.

**Cost.** One system call for each 4 kB.
