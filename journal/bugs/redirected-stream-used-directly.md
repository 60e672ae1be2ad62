# A redirected stream was used before its tasks had printed

**Found by** a model-run test of values and output.

**How it showed.** A `Tee` closed by the script left an empty log. Headings written to the log itself came before all
results.

**Cause.** Only `getvalue` and `close` waited, and only on a real file.

**Fix.** `printing/streams.py` guards every use of the stream, its buffer and the files that it holds. Text written to
it takes its turn. Opening its file waits.

**Test.** `tests/ambient/cases/streams.txt`

**Cost.** The file is written through while it is `sys.stdout`.
