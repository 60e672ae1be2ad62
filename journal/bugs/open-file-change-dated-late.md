# A write to an open file was dated after the call that followed it

**Found by** a model-run test of undeclared files.

**How it showed.** The script rewrote an input through an open handle between synced calls, and was refused.

**Cause.** Open files were looked at only after every 64th call of a line.

**Fix.** They are also looked at before a call, if all earlier tasks have settled or the last look is 0.2 ms old.

**Test.** `an-open-input-is-rewritten-between-synced-calls` in `tests/undeclared/cases/script.txt`.

**Cost.** A `stat` for each open file, at most 5,000 a second while tasks are pending.
