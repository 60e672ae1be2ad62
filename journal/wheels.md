# Wheels for glibc 2.28

Installing needed a C compiler and Python's headers, which login nodes often lack. A module that is built on
a new system also fails to load on the older ones that clusters run.

| Option | Verdict |
| --- | --- |
| conda-forge's GCC with `sysroot_linux-64=2.28` | **Chosen.** The suite is built with GCC, and the preloaded `dlopen` must compile to a jump. micromamba already supplies the Pythons. |
| The manylinux container | Not tried. It needs a container runtime and an image registry. |
| zig's `cc` | Not tried. It is Clang, with which nothing has been tested. |
| One `abi3` wheel | Impossible: the modules use CPython's insides. |

The sources built unchanged. conda's GCC puts its own folder on every run path, so the script strips that, and
replaces each Python's own flags for the same reason. Wheels are built from the source archive, which tests the archive too.
On a loaded machine, one wheel and its trial take 56 s from a fresh clone, so CI has that. All four from a git URL take 3.5 minutes.

## What was checked

| Check | Result |
| --- | --- |
| The example, from a wheel with no compiler on `PATH`, and from a git URL, on 3.11 to 3.14 | The line-by-line output in all eight |
| Dependencies as `manylinux_2_28` wheels | They resolve for all four Pythons |
| `tests/view` and `tests/programs` on the 3.11 wheel | 148 of 148 |
| `tests/values` and `tests/conformance` on the 3.14 wheel, with NumPy 2.6.0 | 947 of 950; three need Numba or Rich, which were not installed |
| `tests/view` on a Python patched to use the sysroot's own glibc 2.28 | 63 of 65; two load libraries of the host's, and fail without Tessel too |

No whole system of that age, with its kernel, has been tried, and nor has Arm.

## What running on the old glibc found

auditwheel's check passed, and the first trial printed "glibc 2.28" from a task. One case then failed for a reason that
had nothing to do with age. That glibc was outside `/lib`, so it counted as a model of the user's, whose state had changed.
Every task that named `open` or `read` ran in the script, one at a time. A copy of the host's `libc.so.6` on
`LD_LIBRARY_PATH` does the same, and Nix keeps glibc in such a place. The folder of the loaded C library now counts as the system's.

## What the compiled example found

Its first form moved the restart file to the archive. A second `--reuse` run with no edit then ran 304 of 320 calls.
The script cannot know that a path inside a task's directory is a file, so the move declares its target as updated, and the
last run's file becomes an input. With `shutil.copy`, no call runs. The example copies; the cause remains.
