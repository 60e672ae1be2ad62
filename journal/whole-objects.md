# A pickle is not the whole object

A snapped Shapely polygon lost its grid, a tensor its gradient, and writes to a tensor's row were lost. The copy of a `Cdo` removed
the tasks' outputs as it died, and loguru's `logger` was refused for filling a cache.

| Option | Verdict |
| --- | --- |
| Compare the heap behind an object with that behind its copy | Padding, capacities and pointers all differ. Not built. |
| Compare pickles of the object and of its copy | Equal by construction. |
| Keep in the script every call that gets a compiled object | Makes all of JAX, Arrow and Shapely serial. |
| **Read the object and a copy through every property and getter** | Chosen. It found the losses of Shapely, RDKit and Rtree, with no word about them. |

A second copy tells addresses from losses. A loss that the matching setter mends, leaving the pickle the same, travels as a repair.
Otherwise an argument keeps its call in the script. A result has no such way out, and many of its losses are of no account, such as an
Arrow slice's `offset`. So it is refused only if the user's code names the thing, which is a guess, and is listed as a limit.

Only the first eight objects of a class are sure to be read. A round trip for each of 100,000 polygons would take longer than most jobs.

**Writes.** Nothing says who else views a compiled object's memory, and pybind11 ignores a second `__setstate__`. So a call that writes
one runs in the script. An array that such an object has kept a reference to makes its writers wait.

**Two libraries have rules too**, so that they stay parallel. Shapely's setter reorders a polygon's points, so the general repair is
rejected, and the rule uses its pointwise mode. PyTorch's pickle holds an address, so no call with a tensor matched on a resume, and it
cannot fill a tensor in place. Refusing every result that has a graph was the first idea. It would refuse the common `return loss`, so
such a result gets a stump with the same name, which refuses only a `backward`.

**Objects that change themselves.** Excusing all that a library adds to its private dicts would have made `counter.number(name)` silently
wrong, where it was refused. So the first call that gets an imported object runs in the script, and calls stay until one leaves it
unchanged. Only entries under a module's name or a class are excused.

**`__del__`** is held back for an object that was copied without any code of its class, and so cannot have acquired anything.
