# Every use of an entry that only tasks have made is seen

## The problem

[first-fills.md](first-fills.md) left four wrong answers and three suspicions. Scripts confirmed two of the suspicions (a key inside a pending
object, and repeated printing) before they were mended. The third, a value that cannot be encoded, was mended before it was tried. A key
inside a `put` was already right, since `put` copies. Tests of the same kinds found more, which are in the table too.

| What went wrong | The rule now |
| --- | --- |
| A library or a task listed, copied or emptied a property that only other tasks had filled | `_openings.c` hears of `__dict__`, `__reduce_ex__` and deletion. The script waits and fills it. A task says what it took to be filled, and runs again if that was wrong. |
| A writer lost such a property | A writer opens its object before it starts, so the value is in its output. |
| A value that cannot be encoded was made anew from other data | It is known by a digest of the fields and globals that its code names. |
| A cache's 33rd entry, or a recursion's, was made anew | A task lists 1,024 entries. Past that, and for inner levels, any fill from other data is refused. |
| A cached method was made anew for an object that a task wrote or returned | Each fill is compared with those of the versions that this one was written from. |
| An attribute that `__getstate__` leaves out stayed in a worker | It is residue. The script's reads of it wait. |
| A lazily opened file started again at offset 0 in each process | It is put where the old one was, if its setter only opens it. Otherwise that is refused. |

## Options that lost

| Option | Why not |
| --- | --- |
| A call that may fill a property waits, or a writer waits for earlier readers (not built) | With an object for each member, the ensemble would run in order. |
| `__delete__` on `cached_property`, or `__delattr__` on the user's class (not built) | Each hit or each assignment would run Python, and the user's code could see them. |
| Refuse every fill of a left-out attribute (built) | It removed source, but refused the usual reader that opens its file at first use, which a test requires. |
| Refuse any change once a cache has 32 entries (not built) | A global table that only grows changes no entry. |
| Follow each object exactly from version to version (not built) | Its number changes with each encoding, and a chain's steps are not encoded. So a written object that gets a new part with another result is refused. |

## Wrong guesses

- The script's lazy dict seemed to have another holder at each call, so 200 calls ran in order, at 19% of ideal speed. The holder was the
  encoder's copy of the attributes.
- Flushing C's buffer did not stop a repeated `printf`. The script also took its real descriptor back in the midst of a muted fill.
- A library's look at `__dict__` cannot always wait: `copy.copy(base)` in a loop would run it in order. It waits once after each new line, and
  always once a task has filled that property. If a later call fills it after all, the job stops.

## What is not seen

Compiled code that takes an object's dict by `PyObject_GenericGetDict`, and `gc.get_referents`, pass no hook. A function's data is found by
the names in its code, as a task's globals are. Whether a task depends on a lazy attribute is found by trials, as for any residue.
A handle that is made anew loses any state that is private: see `remade_handle_loses_private_state`.

## What it costs

200 tasks of 50 ms on 4 slots, as a share of ideal speed: 0.3.2 and then this, three times in turn. The machine was busy, most of all in the
first turn, and the new figures include all other changes since 0.3.2.

| Tasks | 0.3.2 | Now |
| --- | --- | --- |
| Plain | 91, 92, 97 | 91, 95, 96 |
| Fill a property | 83, 86, 94 | 84, 92, 91 |
| 20 chains, whose readers fill a property | 83, 89, 95 | 80, 87, 87 |
| Fill a lazy array and dict | 82, 89, 96 | 73, 86, 86 |
| Open a lazy connection | 79, 90, 96 | 56, 82, 81 |
| Make 100 cache entries each | 74, 89, 96 | 53, 81, 80 |

10,000 fills in the script, of a cache that tasks have reached, took 1.6, 0.8 and 0.6 s. On 0.3.2 they took under 0.05 s.
