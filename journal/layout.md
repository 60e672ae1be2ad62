# Moving to the packages of the design

## Problem

`script` held 35,000 of 86,000 lines, and `wire` and `values` each had three jobs. `lint-imports` saw only top-level packages, so nothing kept
the script's parts from importing each other, and 43 of its files formed one cycle.

## Options

| Option | Result |
| --- | --- |
| The packages as first proposed, by moves alone | About 80 imports point up. 24 are of the link to the master, 8 of sites and 6 of modes |
| The same, with a small `client` package under them for the link, futures and options, and with sites and modes in `usercode` | 30 point up. **Chosen.** `pyproject.toml` lists each, so a new one fails the lint |
| Move and cut the cycles in one change | Not tried. A move that changes no behaviour can be made by a program, and other branches follow it as renames |

The largest package is now `script`, with 11% of the source. `cpython` has only the modules that were wholly about the interpreter, and `lifting` stays in `script`,
since its tasks' names are in fingerprints. Cycles inside packages remain, and so do readers of source outside `usercode`.

## A plain move is not free

A value or a call names a library's function by its module, and Tessel is such a library. So a move can change fingerprints, and make stored values
unreadable. The tests of upgrades did not notice. A run of all tests, with an assertion on every moved name that was encoded, found four: the modes in a
dataclass's annotations, the function that joins overlapping views, a temporary folder's finalizer, and the loader. `values/stored_names.py` keeps
their old names. Leaving modules at the old places would have kept values readable, but changed the fingerprints.

Several places also told Tessel's own frames by a module's name in a string, which no checker follows.
