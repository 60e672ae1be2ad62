"""The tree that a value becomes on its way to `marshal`.

A node is an atom, which stands for itself; a list or dict of atoms, likewise; or a tuple that
starts with one of the tags below. Objects that have an identity are numbered in the order in which
a walk meets them, so that the encoder and the decoder agree on numbers without writing them down.

Version 2 of `marshal` is used since it never shares or interns anything: equal trees give equal
bytes, whatever the identities and reference counts of their atoms.
"""

from typing import Any

Node = Any

MARSHAL_VERSION = 2
ATOMS = frozenset({type(None), bool, int, float, complex, str, bytes})

(
    SEEN,  # number
    INPUT,  # position among the call's inputs, member
    SLOT,  # index
    SPILLED,  # position of a blob that holds the node
    ATOM_TUPLE,  # the tuple
    TUPLE,  # nodes
    LIST,  # nodes
    DICT,  # key nodes, value nodes
    SET,  # nodes, and any table; see `sets`
    FROZENSET,  # the same
    SCALAR,  # NumPy type code, Python number
    ARRAY,  # index among the arrays, dtype; for a subclass also the class and the attributes
    INSTANCE,  # class, attribute names, value nodes
    OBJECT,  # maker, arguments, state, list items, dict items, state setter: as for pickle
    CONSTANT,  # maker, arguments: an object whose identity does not matter
    APPLY,  # function, arguments
    IMPORTED,  # module, qualified name
    DEFINED,  # key in the catalog
) = range(18)
NANS = (IMPORTED, "math", "nan"), (IMPORTED, "numpy", "nan")


def marshalled_list(items: list[bytes]) -> bytes:
    """Return the bytes of a list, from those of its items."""
    return b"[" + len(items).to_bytes(4, "little") + b"".join(items)


#: Starts the keyword of an argument that a call writes, but that its function does not get.
UNPASSED = "the global\N{NO-BREAK SPACE}"
