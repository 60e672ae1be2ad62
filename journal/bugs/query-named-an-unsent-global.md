# A query named a global that had not travelled

**Found by.** A model-run tester, with `polars_sql_names_a_global` and `query_text_from_outside`.

**How it showed.** pandas or polars said that the name was undefined.

**Cause.** The text was not in the script, and polars looks in the script's own frame, which no worker has.

**Fix.** Such an error is `Unfit` if the script has that global. Those calls then run in the script, one at a time.
Sending the names after `from` did not help polars.

**Test.** The scripts of those names in `tests/script/unfit`.
