# A resume repeated rows that the script appended through `ctypes` (open)

**Found by** a model-run search for the same mistake as in another bug.

**Cause.** A direct call of libc raises no event.

**Tried.** Nothing, for lack of time.

**Test.** `libc_append_doubles_rows`, an expected failure.
