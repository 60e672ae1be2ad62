"""The quick forms of encoding and of guarding agree with the general ones."""

import marshal

import pytest

from tessel.values import codec
from tessel.values.calls import Packer
from tessel.values.catalog import catalog
from tessel.values.flat import FlatCalls
from tessel.values.guard import make_guard
from tessel.values.marks import Ref, Slot

SETTINGS = {"albedo": 0.3}
SHARED = [1, 2]


class Pending:
    def __init__(self, version):
        self.version = version


class Link:
    drop = define = put = lambda *_: 0

    def submit(self, *call):
        self.last = call
        return 1


def step(*args, **kwargs):
    return args, kwargs


def step_with_global(*args, **kwargs):
    return SETTINGS


def refer(value):
    return Ref(value.version) if type(value) is Pending else None


@pytest.mark.parametrize("function", [step, step_with_global])
@pytest.mark.parametrize(
    ("args", "kwargs", "paths", "written", "is_flat"),
    [
        ((Pending(5), 1.5), {}, [], 0, True),
        ((Pending(7), Pending(5), Pending(7), Pending(5)), {}, [], 1, True),
        (({"a": 1}, "in", [None]), {"state": Pending(5), "out": "o"}, [1, "out"], "state", True),
        ((1,), {"scale": 2, "by": Pending(9)}, [], None, True),
        ((SHARED, SHARED), {}, [], None, False),
        (([[1]],), {}, [], None, False),
        (({"a": Pending(3)},), {}, [], None, False),
        (("x" * 5000, []), {}, [], None, False),
    ],
)
def test_flat_calls_have_the_general_bytes(function, args, kwargs, paths, written, is_flat):
    link = Link()
    task = Packer(link, refer, lambda *_: None).task(function)
    given = dict(enumerate(args)) | kwargs
    marked = given | {key: Slot(index) for index, key in enumerate(paths)}
    files = (b"description", [11], 1) if paths else None
    version = 0 if written is None else given[written].version
    positional = [marked[at] for at in range(len(args))]
    keywords = {name: marked[name] for name in kwargs}
    task.submit(3, positional, keywords, [version] if version else [], files)
    general, link.last = link.last, None
    flat = FlatCalls(task, list(given), paths, written)
    assert flat.submit(3, args, kwargs, version, files) == is_flat
    assert link.last == (general if is_flat else None)


CHANGES = [
    "function.__code__ = (lambda x=0, *, y=0: cell + 1).__code__",
    "function.__defaults__ = (True,)",
    "function.__kwdefaults__ = {'y': 1}",
    "function.__doc__ = 'new'",
    "function.more = 1",
    "function.__closure__[0].cell_contents = 1.0",
    "del function.__closure__[0].cell_contents",
    "Model.rate = 1.0",
    "del Model.rate",
    "Model.more = 1",
    "names['SCALE'] = True",
    "names['ABSENT'] = 1",
]


@pytest.mark.parametrize("change", CHANGES)
def test_the_guard_sees_each_change(change):
    cell, names, scope = 1, {"SCALE": 1}, {}

    def function(x=1, *, y=1):
        return cell

    class Model:
        rate, calls = 1, 0

    namespace = catalog.namespace(names)
    fields = "__code__", "__defaults__", "__kwdefaults__", "__doc__"
    watched = [(function, name) for name in fields] + [(function.__closure__[0], "cell_contents")]
    watched += [(Model, "rate"), (namespace, "SCALE"), (namespace, "ABSENT")]
    holds = make_guard(watched, [vars(function), vars(Model)])
    for Model.calls in range(3):
        names["unwatched"] = function()
        assert holds()
    exec(f"def change(function, Model, names, cell): {change}", scope)
    scope["change"](function, Model, names, cell)
    assert not holds()


def test_atoms_decode_together():
    atoms = [None, True, 2**80, -0.0, 1j, "é", b"\x00"]
    groups = [b"".join(codec.encode([atom])) for atom in atoms]
    assert marshal.dumps(codec.decode_atoms(groups), 2) == marshal.dumps(atoms, 2)
    assert codec.decode_atoms([*groups, b"".join(codec.encode([[1]]))]) is None
