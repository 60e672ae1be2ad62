# A `defaultdict` lacks the keys that tasks have looked up

**Found by** a model-run test of values in memory.

**How it showed.** An average over the table was too high.

**Cause.** New default entries are excused as no write, and then forgotten.

**Still open.** Use `.get` in the task, or declare the table `ReadWrite`.

**Tried.** Refusing all new keys stopped correct scripts. Then workers reported the keys, and a line that listed the table
waited and made the same look-ups. A model-run review showed new wrong answers: objects came back as copies, pruned keys
returned, a table grew under a loop over it, and the factory ran twice. That was worse, and is undone.

## Since 0.3.0

The table is now written like any other, so no key is made twice or out of turn: a call acts as `ReadWrite` if its
code indexes a `defaultdict` argument with a key that is missing or that the text does not show, and later lines may
list the table.

**Tests.** The cases `defaultdict-*` in `tests/script/cases/written.txt`, and
`look-ups-that-add-no-key-or-none-that-is-seen`.

**Cost.** Those calls run in order, with a notice.

**Left.** A table that is a global, an unsynced result or inside an argument, and the inner tables of a nested one.

## Since 0.3.1

A global table is covered by the same rule. The call passes it as a further `ReadWrite` argument, which the function does
not get (`script/declared/written_globals.py`). The tests are in `tests/script/cases/written_globals.txt`. Left are a table
that the code reaches only as `module.TABLE` or through an argument's method, and the other places above.

A model-run review found that `TABLE[run["soil"]]` made calls serial though every key was there. Each call now looks at such
parts of its arguments. A key that the text does not show counts for a global only if the table starts empty. Counting it
always made correct ensembles serial, and refused some whose tasks return an entry.

A model-run review found a global's look-up refused though `in` guarded it. Such a look-up adds no key, and no longer counts.
