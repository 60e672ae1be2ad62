# A parser's scratch space kept calls in the script

**Found by** a model-run tester (`unit_text_makes_calls_serial`).

**How it showed.** After one `q.to("km/s")` in the script, every task that used astropy ran there.

**Cause.** The lexer's last match passed for a setting that cannot be sent.

**Fix.** Such a value counts only if some code reads it without making it, or the user's code names it.

**Cost.** None is known.

**Test.** `astropy-unit-parsed-by-the-script`, in `tests/libraries/everyday.txt`.
