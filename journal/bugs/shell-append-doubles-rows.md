# A resume repeated `cat part >> all` (open)

**Found by** a model-run test of clients and connectors.

**Cause.** What a program appends is not undone.

**Tried.** Cutting the file back lost rows in scripts that count their finished programs. A narrower form rested on the same guess about loops over listings, and was left out.

**Test.** `shell_append_doubles_rows`, an expected failure.
