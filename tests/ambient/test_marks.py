"""A look at libraries' containers finds every change, with or without the kernel."""

import collections
import gc
import mmap
import os
import random
import threading
import types

import numpy as np
import pytest

from tessel.ambient.installed._inventory import Marks
from tessel.ambient.installed.freezing import Freezer
from tessel.system.memory_files import memory_file
from tessel.values import pages, tracker

VALUES = [object() for _ in range(12)]  # They stay alive, so no address recurs.


class Plain:
    def __init__(self):
        self.first = self.second = VALUES[0]


class Slotted:
    __slots__ = ("first", "second")


def store_attribute(owner, value):
    owner.first = value  # The interpreter soon specializes this, to go around the dict's methods.


def change_list(items, draws):
    value = draws.choice(VALUES)
    match draws.randrange(5) if items else 0:
        case 0:
            items.extend([value] * draws.choice([1, 1, 70]))
        case 1:
            del items[draws.randrange(len(items)) :]
        case 2:
            items[draws.randrange(len(items))] = value
        case 3:
            items.reverse()
        case 4:  # New memory of the same size, which may lie where the old did.
            length = len(items)
            items.clear()
            items += [value] * length


def change_set(items, draws):
    if items and draws.random() < 0.7:
        items.pop()
    items.update(draws.sample(VALUES, draws.randrange(3)))


def change_dict(table, draws):
    if table and draws.random() < 0.4:
        table.pop(next(iter(table)))
    table[draws.choice("abcdefghijk")] = draws.choice(VALUES)


def change_attributes(owner, draws):
    if draws.random() < 0.3 and hasattr(owner, "second"):
        del owner.second
    if draws.random() < 0.3:
        owner.second = draws.choice(VALUES)
    store_attribute(owner, draws.choice(VALUES))


def change_cells(array, draws):
    array.flat[draws.randrange(array.size)] = draws.randrange(3)


def attributes(owner):
    return getattr(owner, "first", None), getattr(owner, "second", None)


def specimens():
    """Yield what to mark, what to change, how, and how to read it."""
    for items in [], [*VALUES], VALUES * 20:
        yield items, items, change_list, tuple
    for items in set(), {*VALUES}:
        yield items, items, change_set, frozenset
    for table in {}, collections.OrderedDict(a=VALUES[0]):
        yield table, table, change_dict, dict
    yield vars(plain := Plain()), plain, change_attributes, attributes
    yield (slotted := Slotted()), slotted, change_attributes, attributes
    cls = type("Class", (), {})
    yield gc.get_referents(vars(cls))[0], cls, change_attributes, attributes
    for array in (
        np.zeros(3, "u1"),
        np.zeros(300),
        np.zeros((4, 6))[::-1, ::2],
        np.zeros(2, "c16"),
    ):
        yield array, array, change_cells, np.ndarray.tobytes
    cell = types.CellType()
    yield cell, cell, lambda c, d: setattr(c, "cell_contents", d.choice(VALUES)), gc.get_referents
    queue = collections.deque(maxlen=3)
    yield queue, queue, lambda queue, draws: queue.append(draws.choice(VALUES)), tuple


def marked(items):
    marks = Marks()
    for item in items:
        marks.add(item)
    return marks


@pytest.fixture
def freeze(monkeypatch):
    monkeypatch.setattr(tracker, "listeners", [*tracker.listeners])

    def freeze(marks):
        (freezer := Freezer(marks)).freeze()
        return freezer

    return freeze


@pytest.fixture
def frozen(freeze):
    """Many lists, of which the kernel watches most."""
    try:
        tracker.page_map()
    except OSError:
        pytest.skip("this kernel tracks no pages")
    marks = marked(lists := [[VALUES[0]] for _ in range(20_000)])
    warm = marks.probes
    gc.collect()
    gc.disable()  # A collection writes to every list.
    freeze(marks)
    assert marks.are_quiet() and marks.probes < warm
    yield lists, marks
    gc.enable()


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_every_change_shows_at_the_next_look(seed, is_frozen, freeze):
    draws, rows = random.Random(seed), [row for _ in range(300) for row in specimens()]
    marks = marked(row[0] for row in rows)
    freezer = freeze(marks) if is_frozen else None
    for turn in range(3000):
        chosen = draws.sample(range(len(rows) if turn % 2 else 40), draws.randrange(3))
        changed = set()
        for at in chosen:
            _, owner, change, read = rows[at]
            before = read(owner)
            change(owner, draws)
            changed.update([at] * (read(owner) != before))
        if freezer and turn % 100 == 0:  # A change before it must not be lost.
            freezer.freeze()
        if turn % 700 == 0:
            gc.collect()
        assert not (changed and marks.are_quiet())
        assert changed <= {*marks.changed()} <= {*chosen}
        assert marks.are_quiet()


def test_a_forgotten_container_is_let_go():
    marks = marked([items := [*VALUES] * 20])
    marks.forget(0)
    items.clear()
    assert marks.changed() == []


def test_a_frozen_list_that_another_thread_changes(frozen):
    lists, marks = frozen
    (thread := threading.Thread(target=lambda: lists[9000].append(1))).start()
    thread.join()
    assert marks.changed() == [9000]


def test_a_frozen_list_that_a_forked_child_changes(frozen):
    lists, marks = frozen
    if (child := os.fork()) == 0:
        lists[9000][0] = 1
        os._exit(marks.changed() != [9000])
    assert os.waitpid(child, 0)[1] == 0
    lists[10_000][0] = 1
    assert marks.changed() == [10_000]


@pytest.mark.parametrize("request_for", [tracker.protect, tracker.release])
def test_another_user_of_the_tracker_hides_no_change(frozen, request_for):
    lists, marks = frozen
    for at in 9000, 15_000:
        page = id(lists[at]) - id(lists[at]) % mmap.PAGESIZE
        lists[at].append(1)
        request_for(page, page + mmap.PAGESIZE)
        assert marks.changed() == [at]
        lists[at].pop()
        assert marks.changed() == [at]


@pytest.mark.parametrize("dtype", ["u1", "c16", "m8[s]", "U40", "f8,f8,f8"])
def test_an_arrays_last_byte_counts_and_the_next_does_not(dtype):
    memory = bytearray(1024)
    marks = marked([array := np.frombuffer(memory, dtype, 3), array[:0]])
    memory[array.nbytes + 8] = 1
    assert marks.are_quiet()
    memory[array.nbytes - 1] = 1
    assert marks.changed() == [0]


def test_an_array_in_shared_memory_is_never_frozen(freeze):
    file = memory_file(b"cells")
    os.ftruncate(file, 2**16)
    marks = marked([np.frombuffer(mmap.mmap(file, 2**16))])
    freeze(marks)
    assert marks.are_quiet()
    os.pwrite(file, b"1", 2**15)  # As another process's write, it is no fault of this one.
    os.close(file)
    assert marks.changed() == [0]


def test_freezing_hides_no_write_to_a_guarded_array(frozen):
    array = np.frombuffer(mmap.mmap(-1, 2**16, access=mmap.ACCESS_COPY))
    first = [pages.content_hash(array) for _ in range(40)][-1]
    array[4000] = 1
    tracker.protect(low := array.ctypes.data, low + array.nbytes)
    assert pages.content_hash(array) != first


def test_a_loop_that_always_meets_a_fault_stops_asking_the_kernel(frozen):
    lists, marks = frozen
    for _ in range(400):
        with mmap.mmap(-1, mmap.PAGESIZE) as memory:
            memory[0] = 1
        assert marks.are_quiet()
    assert marks.probes >= 3 * len(lists)
