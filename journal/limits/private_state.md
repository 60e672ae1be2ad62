# What a library keeps as it would a cache

`private_state/pairs.py FORM wrong` and `pairs.py FORM twin` are the pairs. Each ran once under the oracle, three times under
Tessel with one result, and once under `--check`. Every twin is right, sends its calls to workers and passes the check. The check names the
printing line of every wrong one.

| Form | Both scripts | Wrong one: line by line, here |
| --- | --- | --- |
| `cache` | Tasks fill a private dict. The script then fills another key, and reads that dict. | 4.5, 13.5 |
| `scratch` | Tasks compute a private array. The script then runs the very same instructions on it. | 24.0, 18.0 |
| `compiled` | A task changes a variable of compiled code, libm's `signgam`. The script's routine loads it. | -3.54, 3.54 |
| `object` | Tasks change a private attribute of a cached object with a lock. The script runs the same method. | 24, 18 |
| `script` | The script puts a small integer in a private dict, which a task then looks in. The twin's is a descriptor. | 1, 0 |
| `pickle` | An argument's pickle blanks a private small integer, which the task then tests. The twin's is a descriptor. | 9, 1 |

In each pair the same places change in the same way, and the same process reads them afterwards. They differ in what the library
makes of what it read. That shows only in a second run from the true state, and so every rule costs the twin:

| Rule | The twin |
| --- | --- |
| Refuse | Is refused. |
| Give the script what tasks left | Waits for all calls before each use of the library, so a loop that uses it is serial. A script's line cannot be tried twice. |
| Give tasks what the script has | Reads from a descriptor that the worker never opened. A trial from that state would do so too. |
| Run the calls in the script | Is serial. |

The script's plain data does reach tasks. [unsent_state.md](unsent_state.md) has the pairs for what does not.

A table's size and depth add no form. They only spare Tessel the look at private tables, which is where caches lie.

## The twins are common

I ran everyday work in thirteen sets of libraries as a worker would, with the rule that a place which is tested and then filled counts as
soon as its value depends on an argument. That is the narrowest rule that catches `if _grid is None: _grid = make(step)`. It would
stop ensembles of SciPy (`get_lapack_funcs`), xarray (`open_dataset_parameters`), pint and OmegaConf. Counting entries for which no store
can be found would stop SymPy's `lambdify` and astropy's tables. Counting every first value stops `spsolve` (`useUmfpack.u`).

Knowing one library could narrow this: SQLite, say, can be asked for its schema's version. Tessel has no such list.

## From one task to another: the result can vary

[Trials](../trials-for-private-state.md) find a *task* that reads what an earlier *task* left there, if its first calls do. What is left
is `cache_is_read_in_one_call`, whose pair is in `state-read-without-a-trial.md`: one call alone reads it, and only running every call twice would tell.

| No trial tells | Why |
| --- | --- |
| A later call alone reads it, or alone leaves it | That pair. |
| The call uses a socket, an untracked path, a helper or a program that cannot be followed | Only a second run tells it from the twin, a pandas ensemble that inserts its rows in a database. That run would insert a row twice. To run such calls in order instead would make the twin serial. |
| The output that differs also holds a time, or a file that the script has rewritten since | Two clean runs differ there too, as the twin's do. Results are compared in up to 32 parts, text by line, and files whole. |
| The writer leaves its worker unfit for any other call: a model's pointers, or hundreds of files that a library may have kept | No process can run both calls, so only refusing the twin, a model's ensemble that uses xarray, would do. This result does not vary. |

Here the result depends on whether one worker ran both calls, so it falls short of the promise that a limit's result is the same in
every run. `--check` gives a fault if both its normal runs are wrong alike, and a note if they print two different wrong
lines. It says nothing if one of them happens to be right.

Only a clean start for each call would end that. A fork costs 10 to 147 ms
a task, and JAX would compile anew in each. Putting places back cannot reach compiled memory, and empties the twins' caches.

A task's changes are not followed in private tables of over 1,024 entries, inside one of over 64, or over five names deep.
