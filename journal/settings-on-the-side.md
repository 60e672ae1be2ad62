# Settings that no statement announces

A survey takes 0.1 to 0.25 s, so only calls that looked like setters got one. `config = pl.Config(float_precision=1)`, SymPy's
scale factors, and what a task set in Polars were all missed, with status 0.

| Option | Verdict |
| --- | --- |
| Survey and repeat every call | Each first use fills caches, and `read_csv` cannot be repeated, so pandas ensembles would be serial. |
| Run a line's first call in the script and in a worker | It doubles a job of one wave, on the login node. |
| Call a compiled function with other arguments, to see if it stores them | It might delete a record. |
| **Keep shallow copies of libraries' named places, and compare dicts' versions at each call** | Chosen, for Python. |
| **Tap compiled functions, and read a setter's getter, or the word that took its argument** | Chosen, for compiled code. |

A prototype found 2,000 holders in pandas (0.08 s to list), 15,000 in PyTorch (0.47 s) and 22,000 in astropy with pint (0.16 s), on a busy
machine. Ordinary work in eleven sets of libraries changed up to about 20 places at first use, and almost none later.

## What failed

I took that to mean that a library's own stores tell settings from caches well enough to stop a job on. They do not. The
test suite then stopped ordinary scripts for `useUmfpack.u` in SciPy, `_backend_errors` in JAX, scikit-learn's thread-local
defaults, Zarr's thread and a class that xarray makes. All are places that were empty. So in a package that no task seems to
change, only a plain value that replaces another counts. The rest is an open bug. The script's changes need no such care,
since sending too much costs only time.

Telling a cache from a setting still reads the library's source, and so is still a guess that can decide an answer. A trial, as
for compiled models, would settle it, and was not built.

## Generators that tasks seed

Refusing the script's next draw would meet every script that builds a layer to load weights into. So a worker tells which words
its generator has changed since a seeding that the script has made too, and the script finds the same words by their content.
PyTorch's have padding that differs between seedings, so the search masks it. Masking the writes too lost a spare Gaussian, which seeding only flags. A seed of 0 matches anywhere, so position breaks ties.

The cost of a call and of a task under these rules was not measured. A process with no installed library but NumPy has an empty inventory.
