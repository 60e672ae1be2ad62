# Libraries' fills, remade handles, and dicts that compiled code takes

Each gave a wrong answer with status 0. [limits/unsent_state.md](limits/unsent_state.md) has what is left.

## What the script leaves in a library's cache

After the script's `grid(0.5)`, a task's `grid()` made its own grid: 6.0 for 3.0. Now plain data travels, a module at a time.

| Option that lost | Why |
| --- | --- |
| Treat each as a setting | Every entry would be in every fingerprint, and a worker compares its inventory once for each. |
| Send integers unless they are open descriptors | A compiled library's handle or flag then gives a wrong answer in a right script. |
| Send the plain places of any module | The worker skips the start that makes the others. |

Cost, with a new entry before each of 400 calls of 50 ms, on 8 slots of a machine with a load of 95. Without fills and with them, in turn:
4.7 and 5.1 s, 3.5 and 5.3 s, 4.5 and 4.6 s. Submitting took 1.0 and 4.8 s, 0.9 and 1.6 s, 1.1 and 3.9 s. Most of that is capturing
the process's state again.

### Entries that change, and caches that grow

The first rule compared only a table's keys, and gave up on a module in three more cases. Each gave a wrong answer.

| Case | Now | Option that lost |
| --- | --- | --- |
| A change inside an entry | Each container and array in a fill is watched, and its change counts in fingerprints. | To pickle the cache at each call takes time in proportion to its bytes. |
| A task writes an entry that it is given | The next call waits. | Without that, the trapped entry passed for foreign data, and no fill of its module travelled. |
| Over 128 MiB sent, or over 1,024 entries | After 4 MiB, large arrays and 64 KiB stretches of the pickle are inputs, each sent once. | A pickle for each entry would part what two entries share. |
| A record from an import | It goes with its path, and a worker uses its own object. | The path alone would miss changes that nothing watches. |

Old and new ran side by side, on 2 slots each, with a load of 110:

| Script | Old | New |
| --- | --- | --- |
| The script's CPU for a plain call, with pandas and SciPy loaded; three rounds | 0.51, 0.36, 0.35 ms | 0.61, 0.36, 0.31 ms |
| 8 MiB more before each of 24 calls; one run | Stopped at the limit on a call's size | 14 s |
| One more entry before each of 3,000 calls; one run | 34 s, and wrong | 52 s |

The script also watches the rows of private tables from imports. With xarray and Matplotlib loaded too, that makes 17,418 watched objects
in place of 13,795, and a call took 1.85, 0.96 and 0.74 ms for 1.60, 1.60 and 0.92 ms.

Each change still pickles and applies the whole cache, so a script that adds an entry before each call takes quadratic time.

## A handle that is made anew

A hash that the script had fed began empty in a task. Refusing every such handle would refuse a lazy `splu`, which is right.
So a call that remakes one gets the trial for what cannot travel: it runs twice with one handle. A type that has `copy` but no pickle
is refused at once, since a trial would miss a call that only reads it.

## A dict that compiled code takes

A stand-in in the dict would show a removal afterwards, but no read. So the C API's three functions for an object's dict are
redirected, and `gc` is heard by its audit events. That happens only once a call has an object that tasks may fill.
