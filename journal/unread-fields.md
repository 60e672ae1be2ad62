# Fields of `args` that a call never reads

## The problem

A task reads `args.years`. With `--reuse`, `--members 6` after `--members 4` ran all six, since the whole object is in a call's fingerprint.

## Finding the record

| Option | Verdict |
| --- | --- |
| Send only the fields that the source names | A guess would decide the answer: `vars(args)`, `getattr` and libraries name none. |
| Leave all fields out of the fingerprint, and check the read ones | Every stored fingerprint changes. A sweep over a field becomes equal calls, known only by their order. An undone edit runs again. |
| Put the field's earlier value in the fingerprint, and check the record | Chosen. First runs keep their fingerprints. The choice only finds a record, and what that call was seen to read decides. |

Only the third was built. A field is replaced if most of the function's done calls left it unread. With "any", one control member would cost
all the others their kept results for a parameter. With "all", one member that prints `args.members` would rerun the rest.

## Seeing the reads

A subclass or descriptors would show in `type` and `dir`. So a worker replaces the class's `tp_getattro`, and hears of slot wrappers such as
`object.__getattribute__`. A special name, a new reference to the object or a fork counts as reading all.

That misses an assignment of the value that is there already, `gc.get_referents`, and `object.__getstate__(args)`. Calls of the user's code
that names those get no alias, which can only run more. It also misses a library that does one of those, or compiled code that takes the
object's dict with no look-up first. No such library is known, and none was searched for.

Dicts cannot be watched in this way, since the interpreter reads them inline, and nor can `SimpleNamespace`, whose `repr` is compiled.

## What it costs

A watched class loses the interpreter's shortcuts. A loop of `s += p.dt` took 32 ns a turn, not 18, on a busy machine with Python 3.11.
So only `Namespace` and dataclasses are watched, and only under `--reuse` or `--job`. With neither, other arguments make another job anyway.
