# Reading a library's object was refused as a change

**Found by** a model-run tester (`kdtree_is_said_to_have_changed`, `shared_colour_scale_is_refused`,
`forecast_is_said_to_change_its_fit`).

**How it showed.** Each task was said to have changed what it only read. So was one that read a FITS table's column.

**Cause.** A k-d tree's pickle holds pointers. A `Normalize` drops a callback from its pickle, but not the emptied table. FITS
records keep each converted field. statsmodels does note the last forecast's dates in its fit.

**Fix.** Words that also differ in a mere copy are passed over, and so are new, empty tables in a pickle. The reads of fields are
repeated on the untouched copy. Any other change inside a library's object that is no table or generator is `Unfit`, and not a
wrong declaration.

**Cost.** One more copy of a compiled object whose pickle differs. A forecast's calls are not parallel.

**Test.** Three cases in `tests/libraries/cases/traces.txt`.
Since runs start again, the forecast's script is right in one command; see `forecast-notes-its-dates-in-the-fit`.
