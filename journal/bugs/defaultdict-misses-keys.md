# A `defaultdict` lacked the keys that tasks had looked up

**Found by** a model-run test of values in memory.

**How it showed.** An average over the table was too high.

**Cause.** New default entries were excused as no write, and then forgotten.

**Fix.** The worker reports the keys. A line that lists the table waits, if a call has taken it, and makes the same
look-ups. Refusing all new keys had stopped correct scripts, and so would giving up the waits after a few in vain.

**Test.** `listed-default-dict-has-the-keys-that-tasks-looked-up` and the next three in
`tests/script/cases/side_effects.txt`.

**Cost.** A loop that lists a table and gives it to a call waits in each round. A listing under another name is not seen.
