"""A compiled model carries its state from one task to the next."""

import pytest

from tests.support.cases import STARTS_AGAIN
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle, write_files

FORTRAN = """
integer function run(member) bind(c)
  integer, value :: member
{}
end
"""
#: In each, `run(member)` returns `member` in a new process, and something else after another call.
MODELS = {
    "variable.c": "static int heat; int run(int member) { return heat += member; }",
    "threads_own.c": "__thread int one = 1, heat; int run(int m) { return heat += m * one; }",
    "array.f90": FORTRAN.format("""
        integer, save :: heat(100000) = 0
        heat = heat + member
        run = heat(70000)"""),
    "allocated.f90": FORTRAN.format("""
        integer, allocatable, save :: heat(:)
        if (.not. allocated(heat)) allocate(heat(1000000), source=0)
        heat = heat + member
        run = heat(70000)"""),
    "allocated_as_it_loads.c": """
        #include <stdlib.h>
        static int **heat;
        __attribute__((constructor)) static void load(void) {
            heat = malloc(8), *heat = calloc(9, 4);
        }
        int run(int member) { return (*heat)[3] += member; }""",
    "stream.c": """
        #include <stdio.h>
        static FILE *forcing;
        int run(int member) {
            int value;
            fscanf(forcing = forcing ?: fopen("forcing.txt", "r"), "%d", &value);
            return member + value;
        }""",
    "unit.f90": FORTRAN.format("""
        logical :: is_open
        inquire(10, opened=is_open)
        if (.not. is_open) open(10, file="forcing.txt")
        read(10, *) run
        run = run + member"""),
    "linked.cpp": """
        #include <map>
        #include <vector>
        struct Store { virtual int total() = 0; std::map<int, std::vector<int>> years; };
        struct Ocean : Store {
            int total() { int sum = 0; for (auto &y : years) sum += y.second.back(); return sum; }
        };
        static std::vector<Store *> stores(1);
        extern "C" int run(int member) {
            if (!stores.back()) stores.push_back(new Ocean);
            stores.back()->years[member].push_back(member);
            return stores.back()->total();
        }""",
    "generator.c": """
        #include <stdlib.h>
        int run(int member) { return member + rand() % 1000 - 383; }""",
}
WITH_OPEN_FILES = "stream.c", "unit.f90"
LOAD = """
import ctypes, functools, os
from tessel import ReadWrite, sync, task
os.system("gfortran -w -shared -fPIC {} -o model.so -lstdc++")
model = ctypes.CDLL("./model.so")
"""
ENSEMBLE = """
@task
def member(number):
    return model.run(number)
print([member(number) for number in range(1, 8)])
"""
FORCING = {"forcing.txt": "".join(f"{number}\n" for number in range(50))}


def assert_right(files, cluster, folder, *, can_travel=True):
    """Where the state cannot travel, the run starts again."""
    files = MODELS | FORCING | files
    expected, outcome = run_with_oracle(cluster.runner, folder, files)
    assert ("script.py:9, depends on" not in outcome.stderr) == can_travel, str(outcome)
    assert (STARTS_AGAIN not in outcome.stderr) == can_travel, str(outcome)
    assert (outcome.status, outcome.stdout) == (0, expected.stdout), str(outcome)


@pytest.mark.parametrize("model", MODELS)
def test_each_task_finds_the_model_as_the_last_one_left_it(model, cluster, tmp_path):
    script = LOAD.format(model) + ENSEMBLE
    assert_right({SCRIPT: script}, cluster, tmp_path, can_travel=model not in WITH_OPEN_FILES)


@pytest.mark.parametrize("model", ["array.f90", "unit.f90"])
def test_so_it_does_if_the_task_loads_it(model, cluster, tmp_path):
    script = LOAD.format(model).replace("model = ", "# ")
    script += ENSEMBLE.replace("model.", 'ctypes.CDLL("./model.so").')
    assert_right({SCRIPT: script}, cluster, tmp_path, can_travel=model not in WITH_OPEN_FILES)


def test_so_it_does_if_a_cache_sets_it_up(cluster, tmp_path):
    source = """
        static int heat = 99;
        void begin(void) { heat = 0; }
        int run(int member) { return heat += member; }"""
    script = LOAD.format("cached.c") + "ready = functools.cache(lambda: (model.begin(), model)[1])"
    script += ENSEMBLE.replace("model.", "ready().")
    assert_right({SCRIPT: script, "cached.c": source}, cluster, tmp_path)


@pytest.mark.parametrize("model", ["allocated_as_it_loads.c", "unit.f90", "threads_own.c"])
def test_tasks_find_what_the_script_has_left_there(model, cluster, tmp_path):
    script = LOAD.format(model) + "model.run(5)" + ENSEMBLE
    assert_same(*run_with_oracle(cluster.runner, tmp_path, MODELS | FORCING | {SCRIPT: script}))


def test_coupled_chains_go_on_when_each_task_spends_its_worker(cluster, tmp_path):
    source = MODELS["allocated_as_it_loads.c"].replace("+=", "=")
    script = """
@task
def step(own: ReadWrite[list], other):
    own[0] = model.run(own[0] + other[0]) % 1000
states = [[number] for number in range(4)]
for _ in range(20):
    for number in range(4):
        step(states[number], states[number - 1])
print(sync(states))
"""
    files = {SCRIPT: LOAD.format("right.c") + script, "right.c": source}
    assert_same(*run_with_oracle(cluster.runner, tmp_path, files))


@pytest.mark.usefixtures("one_go")
def test_a_change_to_linked_arguments_is_refused_in_a_unit_too(cluster, tmp_path):
    script = """
import os
from tessel import *
@task
def start(restart: WriteFile, latest: WriteFile):
    open(restart, "w").write("1")
    os.link(restart, latest)
@task
def extend(restart: ReadWriteFile):
    open(restart, "a").write("2")
@task
def read(restart: ReadFile, latest: ReadFile):
    return open(restart).read(), open(latest).read()
found = []
for _ in range(300):
    start(restart := scratch("restart"), latest := scratch("latest"))
    extend(restart)
    found.append(read(restart, latest))
print(set(sync(found)))
"""
    write_files(tmp_path, {SCRIPT: script})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (1, ""), str(outcome)
    assert "hard link" in outcome.stderr and "script.py:15" in outcome.stderr, str(outcome)
