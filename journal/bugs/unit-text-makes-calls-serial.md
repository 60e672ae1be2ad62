# A unit as text made an ensemble serial

**Found by** a model-run tester of everyday scripts.

**How it showed.** After `Planck18.distmod(z)` or `.to("km/s")` in the script, no call that used astropy reached a
worker.

**Cause.** The unit's parser leaves a `re.Match` in `astropy.extern.ply.lex.lexer.lexmatch`. That passes for a setting,
and `_check_settings` in `script/ambient/installed/homes.py` gives up the library, since it cannot be sent.

**Open.** `tests/open_bugs/scripts/unit_text_makes_calls_serial.sh` shows it.
