# Keys that look-ups add to a `defaultdict`

**The problem.** `table[key]` writes a table that the task declares it only reads. A reading of the source made such a call
`ReadWrite` if it saw a missing key and a later listing. It missed a table inside an object, an unsynced result, and a global
behind a method, and then a mean over the table was silently wrong.

| Option | Verdict |
| --- | --- |
| Refuse every new key | Stops common correct scripts. |
| Make every call that carries a table `ReadWrite` | Makes serial any ensemble whose configuration holds one. |
| Have the script repeat the look-ups when its text lists the table | Tried before: pruned keys came back, and the factory ran twice. |
| Trap the table, as a written object is | Every later call that carries it would wait, and `type(table)` changes in a worker, which has no gate. |
| **Report additions, and hear of each use that depends on the keys** | Chosen. |

A look-up gives the same whether or not an earlier one has added its key. So calls run in parallel on copies that lack each other's
keys. `values/_defaults.c` gives the class its own `keys`, `get`, `__len__` and so on, in a process from its first such table on. In
the script they wait for the calls that carry the table, and merge their keys. In a worker they go in the report, and a call that
needed keys which it lacked runs again with them. If two calls of a line in a row need the same keys, all its later calls get them.

The script's table changes only at such uses. Merging as reports arrive would save second runs, but fingerprints would then depend
on timing, and a resume would redo done calls. The order of keys needs no wait: each addition notes how many keys its copy had.

**Wrong guesses.**

- *Any library call that reaches a table must wait.* That would make `dataclasses.replace(config, seed=n)` in a loop serial. Only
  tables in plain containers count.
- *A view needs no hook.* `keys = table.keys()` may come before the call. The hook on views then took Tessel's own
  `dict.items(table)` for a listing, in every task. A test now counts runs.

**Compiled code** can read the storage without any method. Running again every call whose copy lacked a key would cover that, and
make serial each ensemble whose members miss different keys. So libraries' imports of `PyDict_Next` and its like are bound to
stand-ins, and such a read counts as a listing. The script refuses it if keys are lacking, since the code may have sized a buffer by
then. A macro gives the size unheard, so an empty table counts as listed in a task, and is waited for before a library's call.

**What is left.** From Python 3.13, `list` reads an older view's table unheard.

**A key that equals only itself** goes by its number in the call. The script keeps only those arguments that the task seems to look
up: keeping all would make a change to a result's copy of a dropped argument a refusal. Another line's call may need copies of such
keys as they are at that call, so the script waits for it. A wrong guess, or a key from another task, is refused once it is needed.

**Cost.** A loop that takes `len(table)` between calls which carry the table waits for each, with a notice.
On a busy machine, 200 tasks of 50 ms with a small dict took 2.56, 2.59 and 2.56 s on 4 slots with release 0.3.2, and 2.58, 2.58 and
2.57 s with this and all other changes since. The change was not timed by itself.
