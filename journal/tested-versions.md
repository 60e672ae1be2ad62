# Versions of Python and NumPy that nobody has tested

On Python 3.15 a `for` loop keeps its list and an index on the stack, and no iterator. Tessel finds
loops by their iterators, so `for v in [g[:3], g[1:]]: bump(v)` gave `[1 1 1 1]` for `[1 2 2 1]`, with
status 0, and another script crashed. The checks of memory layout all passed.

| Option | Python | NumPy |
| --- | --- | --- |
| A bound in the package's metadata | Not enough alone: installers can be told to ignore it. | It would hold back every user's environment. |
| A self-test | It tests what we thought of, and nobody would have thought of that loop. | **Chosen.** Tessel relies on few of its insides, and they can be listed. |
| Refusing by name | **Chosen**, with the bound. `--sequential` still works. | Twice a year, for releases that nearly always work. |

The self-test is an ordinary script, run line by line and on an embedded cluster, so it goes through
the real mechanisms. It takes 3.4 s, once for each Tessel, Python and NumPy in a `TESSEL_HOME`. NumPy
2.1.3, 2.2.6 and 2.3.4 pass it. A NumPy whose `seterr` does nothing fails it, naming the topic. The
version is read from `numpy/version.py`, since importing NumPy would fix its threads before the script
could. The refusal was seen on a real Python 3.15.
