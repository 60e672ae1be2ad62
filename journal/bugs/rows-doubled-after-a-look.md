# A task that looked at a file before appending could repeat earlier rows

**Found by** a full run of CI, in which `header-if-missing` failed once under load.

**How it showed.** Eight tasks each tested whether a table existed and appended a row. The last task's addition also held
the first task's header and row.

**Cause.** A task's addition starts at the size that it first found, here in `os.path.exists`. Its private copy was cut to
the size at the time of `open`. Rows that reached the disk between the two counted as the task's own.

**Fix.** The copy is cut to the size that was first found.

**Test.** `grown-between-a-look-and-an-append`, in `tests/view/test_footprint.py`.

**Cost.** One look-up in the table for each file that a task copies to append to.
