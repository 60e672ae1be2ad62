"""A compiled model that carries state is a wrong script, but gives the same result in every run."""

import pytest

from tests.support.scripts import CHECK, SCRIPT, assert_same, run_with_oracle, write_files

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
    "generator.c": """
        #include <stdlib.h>
        int run(int member) { return member + rand() % 1000 - 383; }""",
}
LOAD = """
import ctypes, functools, os
from tessel import ReadWrite, sync, task
os.system("gfortran -w -shared -fPIC {} -o model.so")
model = ctypes.CDLL("./model.so")
"""
ENSEMBLE = """
@task
def member(number):
    return model.run(number)
print([member(number) for number in range(1, 40)])
"""
FORCING = {"forcing.txt": "".join(f"{number}\n" for number in range(50))}


def assert_fresh_and_found(files, cluster, folder):
    write_files(folder, MODELS | FORCING | files)
    outcome = cluster.runner.run(folder)
    assert outcome.stdout == f"{list(range(1, 40))}\n", str(outcome)
    checked = CHECK.run(folder)
    assert checked.status == 1 and "without the state in model.so" in checked.stderr, str(checked)


@pytest.mark.parametrize("model", MODELS)
def test_each_task_finds_the_model_as_it_was_loaded(model, cluster, tmp_path):
    assert_fresh_and_found({SCRIPT: LOAD.format(model) + ENSEMBLE}, cluster, tmp_path)


@pytest.mark.parametrize("model", ["array.f90", "unit.f90"])
def test_so_it_does_if_the_task_loads_it(model, cluster, tmp_path):
    script = LOAD.format(model).replace("model = ", "# ")
    script += ENSEMBLE.replace("model.", 'ctypes.CDLL("./model.so").')
    assert_fresh_and_found({SCRIPT: script}, cluster, tmp_path)


def test_so_it_does_if_a_cache_sets_it_up(cluster, tmp_path):
    source = """
        static int heat = 99;
        void begin(void) { heat = 0; }
        int run(int member) { return heat += member; }"""
    script = LOAD.format("cached.c") + "ready = functools.cache(lambda: (model.begin(), model)[1])"
    script += ENSEMBLE.replace("model.", "ready().")
    assert_fresh_and_found({SCRIPT: script, "cached.c": source}, cluster, tmp_path)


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


def test_linked_arguments_are_two_files_in_a_unit_too(cluster, tmp_path):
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
    assert cluster.runner.run(tmp_path).stdout == "{('12', '1')}\n"
