# Writes to arrays of objects, and to quantities, failed

**Found by** a model-run test of values in memory.

**How it showed.** A write was lost if the argument also held a view. Overlapping slices, a read-only time axis and a
`pint.Quantity` each crashed the script.

**Cause.** Such arrays travel item by item. Their outline could not be hashed, and a sync wrote to read-only ones. A
sync also removed the registry that pint's own subclass supplies.

**Fix.** The array with its view is refused. The others work.

**Test.** In `tests/script/cases/shortcuts.txt`: `written-object-holds-objects-and-their-view`,
`slices-of-objects-overlap`. Also `tests/libraries/cases/filled_in_place.txt`.

**Cost.** The refusal.
