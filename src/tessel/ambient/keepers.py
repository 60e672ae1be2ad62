"""Reading a compiled library's state as residue (see `values.residue`), and giving it some."""

from collections.abc import Container

from tessel.ambient import compiled, images
from tessel.ambient.heap import Heap
from tessel.ambient.memory import Change
from tessel.values.residue import FRESH, NOWHERE, Piece, State, Value, Variable

_WHOLE = "", 0


def stranded(data: bytes = b"") -> Value:
    """Return a value that cannot travel."""
    return Value.of({_WHOLE: Piece(data, links={0: (NOWHERE, 0)})})


class Look:
    """How some libraries differ from their marks."""

    def __init__(self, libraries: list[compiled.Library]) -> None:
        self.state: State = {}
        self.changes: list[Change] = []
        self.has_pointers = False
        claimed: set[int] = set()
        for library in libraries:
            for part in library.changed_parts():
                data = part.read()
                value = Value.of({_WHOLE: Piece(data)}) if part.write else stranded(data)
                self.state[Variable(part.name, "")] = value
            if isinstance(library, compiled.Loaded):
                with Heap() as blocks:
                    reader = images.Reader(library.memory, blocks, claimed)
                    values = reader.values()
                self.state |= {Variable(library.name, name): v for name, v in values.items()}
                self.changes += reader.changes
                self.has_pointers |= reader.has_pointers


def give(
    library: compiled.Library,
    state: State,
    writer: images.Writer | None = None,
    reset: Container[Variable] = (),
) -> bool:
    """Give a library its share of a state, as far as that can travel. Return whether it fits.

    If it has had another, `writer` gave it that, and `reset` has the variables that differ.
    """
    for part in library.parts:
        variable = Variable(part.name, "")
        if part.write and (pieces := state.get(variable, FRESH).pieces):
            part.write(pieces[_WHOLE].data)
        elif part.write and variable in reset:
            part.reset()
    if not isinstance(library, compiled.Loaded):
        return True
    own = {
        name: value for (holder, name), value in state.items() if holder == library.name and name
    }
    return not (own or writer) or (writer or images.Writer(library.memory)).write(own)
