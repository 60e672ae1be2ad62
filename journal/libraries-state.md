# The script changes a library, and a worker's copy differs

`jax.config.update("jax_enable_x64", True)` and `torch.set_default_dtype` were ignored by tasks, with status 0. So were
`torch.manual_seed`, astropy's equivalencies and OmegaConf's resolvers. The old code read a setter's bytecode for the globals that it
names, and sent those that held plain data. Objects, compiled code and thread-locals were out of its reach, and it knew registries by name.

## Options

| Option | Verdict |
| --- | --- |
| Send the differences in a library's objects and memory | Compiled state holds pointers. Nothing tells a setting from a cache: one `torch.testing.assert_close` changes 428 objects and 2,143 words. |
| Fork workers from the script | One machine only. |
| Run each task's first call in both places, and compare | It doubles a job of one wave, and only detects. |
| Run in the script whenever a library has been changed | Right, and makes every JAX script serial. It is the fallback. |
| Repeat every call whose result is dropped, with no look | It repeats `requests.post`, and `eccodes.codes_release(pointer)` would crash a worker. A loop of `logger.debug` never ends its list. |
| Trace the code that a call runs, and look only at what that names | Calls of nanobind and Cython functions give no events, and JAX's flag lies in jaxlib. Not built. |
| **Survey the library around calls that are made for their effect, and repeat those that changed it** | Chosen. |

A *survey* walks all objects from the modules of a package and of those that it imports. It copies the libraries' variables and
this thread's, and the heap blocks within four pointers of them. The risk was noise, so that was tried first, with nine libraries loaded:

| Call, after its first use | Objects changed | Words changed |
| --- | --- | --- |
| Nothing, or 300 allocations | 0 | 0 |
| `torch.set_default_dtype`, to a new value and then to the same | 1, then 0 | 1, then 0 |
| `torch.manual_seed` | 3 | 315, in one block |
| `jax.config.update` | 1 | 1 |
| `polars.Config.set_float_precision`; `netCDF4.set_chunk_cache` | 0 | 2; 1 |
| `xarray.testing.assert_equal`, loguru's `trace`, `torch.nn.init.zeros_` | 0 | 0 |
| `jax.block_until_ready`; `pandas.testing.assert_frame_equal` | 0; 3 | 3; 2 |

So noise is rare, and comes from calls that are given data. Those are repeated at most four times, and may fail in a worker unheard.
All nine libraries at once took 0.7 s a look. One package with its imports takes 0.08 s (pandas), 0.15 s (JAX) or 0.25 s (PyTorch).

The text of the script only says *where to look*. That is still a guess that can miss: a setting changed on the side by a call
whose result is used. Looking at every call would find caches in all of them.

## Generators

A step that is given a number may be a seeding. The part that it changed is watched. A task's first call runs in the script:
if the part moves before the task has seeded it, the calls stay there, and are right. Refusing, as for NumPy, would have
refused a script that is right without it: one that seeds, and whose tasks build a layer and then load its weights.
If tasks seed and the script then draws, it does not go on from their stream. That is an open bug: nothing can make the script's draw wait, and
a refusal would meet every script that builds a layer in order to load a task's weights.
A worker refuses a later call that draws. It tells a draw from a cache by seeding twice in a fork: only a generator goes back.

## What went wrong on the way

- pandas gives `set_option` the module `pandas`, so it became a step. A cache that it had filled was later dropped, which passed for a draw.
- `logger.info("a {}", 0)` passed for a seeding, and the test for a draw printed its line again. Hence the fork.
- Zarr writes on a thread of its own, so `zarr.create_array` seemed to do nothing outside. All threads are now heard, and a worker's step may write nothing.
- OpenCV keeps its generator behind `pthread_getspecific`, and its functions name no module. nanobind's name one that does not exist.
- `scipy.optimize.fmin(f, x)` as a statement would have been a step, and each worker would have run all the tasks in `f`. A call that calls a task is now left alone.
- Tasks that seed for themselves turned serial, in some builds only. A stale pointer in one of pybind11's records led to a temporary list of the
  survey's own, and that memory then became Python's table of arenas. A block that has been freed no longer counts, and blocks are found by a walk of the heap.
- DuckDB's rows are out of a survey's reach. Once a function has changed compiled state, its later calls with other plain arguments count unseen.
- 1,200 calls of `sklearn.set_config` in a loop took over 200 s: workers cannot go back, and each new one took all steps. Past 16, a
  setter's last number now takes the place of the one before. That is a guess by the function's name, and is confined to such loops. It takes 22 s, on a busy machine.

## Cost

A script that changes no library pays only for the way through `Homes.send`. The script's CPU time for a call of a plain task, old
and new in turn, was 4.2, 4.7 and 4.7 µs against 6.6, 6.7 and 4.7. That is 0.004 points of a 50 ms task. The ensemble's own efficiency showed
nothing, since the machine had a load of 100 on 32 cores: 64, 42 and 47% against 50, 51 and 59%.

1,500 blocks of `torch.no_grad()` in a loop, with a call inside and after each, took 39 s there, of which about 12 were imports.
