# Fields of `args` that a call never reads

## The problem

A task reads `args.years`. With `--reuse`, `--members 6` after `--members 4` runs all six, since the whole object is in a call's fingerprint.

## Options

| Option | Verdict |
| --- | --- |
| Send only the fields that the source names | A guess would decide the answer: `vars(args)`, `getattr` and libraries name none. |
| Watch attribute look-ups, and skip a call that never looked up the changed field | Built, and taken out. |
| Give a task only the fields that its fingerprint covers | Not built. Compiled code that takes the object's dict would find a field missing, and nothing would see that. |
| Keep the whole object in the fingerprint | Chosen. It costs time, and never an answer. A task that is passed `args.years` itself is skipped. |

## What failed

A worker replaced the class's `tp_getattro`, and a later run found the record through the field's earlier value. That ran two members of
the six. But `gc.get_referents`, `object.__getstate__` and compiled code can read a field with no look-up. If a library did so, the call kept
a stale result, with no message. Watching also slowed a loop of `s += p.dt` from 18 to 32 ns a turn, on a busy machine with Python 3.11.
