# A static program read the bait in a `WriteFile`

- **Found by** a reading of the code. It was listed with no test.
- **Showed** as a counter that came out as 190 for 110.
- **Cause.** The tracer did not stop at reads.
- **Fix.** It does, in a call with an older file at a `WriteFile`.
- **Cost.** Each read of such a program stops twice. A write's stops take 35 µs. A model-run tester's program that makes 100,000 reads
  of one byte took 8.1 s on a loaded machine, against 0.07 s: `static_program_reads_slowly`.
- **Rejected.** Stopping only at reads of that file: the filter is fixed when the program starts, and knows no files. Taking each open
  without `O_TRUNC` for a read: Fortran opens its outputs so, and each such call would wait for the file's last writer.
- **Test.** `a-static-program-reads-the-old-bytes-and-writes-over-them` in `tests/files/cases/older-files.txt`.
