"""A change to one field of `args` runs only the calls that read it."""

import pytest

HEAD = """
    import argparse, copy, dataclasses, functools, gc, inspect, multiprocessing, operator, pickle
    from concurrent.futures import ThreadPoolExecutor
    import tessel
    from control import ran

    @dataclasses.dataclass
    class Settings:
        members: int
        years: int
        ids: list

    parser = argparse.ArgumentParser()
    parser.add_argument("--members", type=int, default=2)
    parser.add_argument("--years", type=int, default=10)
    parser.add_argument("--ids", nargs="*", default=[])
    args = parser.parse_args()
"""
STUDY = """
    settings = Settings(args.members, args.years, [*args.ids])

    @tessel.task
    def model(member, out: tessel.WriteFile):
        ran("model")
        with open(out, "w") as file:
            print(member * getattr(args, "YEARS".lower()), member > 99 and args.members, file=file)

    @tessel.task
    def passed(member, given, *, more, large):
        ran("passed")
        return member * given.years + more.years + args.years

    for member in range(args.members):
        model(member, f"out{member}")
        print(passed(member, args, more=settings, large="x" * 9999))
"""


def test_more_members_run_only_the_new_ones(day):
    today = day({"script.py": HEAD + STUDY})
    assert today.run() == {"model": 2, "passed": 2}
    assert today.run("--members=3", "--ids", "a") == {"model": 1, "passed": 1}
    assert today.run("--members=4", "--years=20") == {"model": 4, "passed": 4}
    assert today.run("--members=4") == {"model": 1, "passed": 1}
    assert today.run("--members=1", "--years=20") == {}


def test_a_stopped_job_with_a_name_takes_more_members(day):
    today = day({"script.py": HEAD + STUDY + "    assert args.members > 2\n"})
    assert today.runner.run(today.folder, options=["--job", "study"]).status == 1
    assert today.run("--members=3", options=["--job", "study"]) == {"model": 1, "passed": 1}


WAYS = [
    "args.members",
    "[args.members for _ in range(999)][-1]",
    "vars(args)['members']",
    "repr(args)",
    "'{0.members}'.format(args)",
    "operator.attrgetter('members')(args)",
    "object.__getattribute__(args, 'members')",
    "super(argparse.Namespace, args).__getattribute__('members')",
    "inspect.getattr_static(args, 'members')",
    "copy.copy(args).members",
    "pickle.loads(pickle.dumps(args)).members",
    "object.__reduce_ex__(args, 2)[2]['members']",
    "args == argparse.Namespace(members=2, years=10, ids=[])",
    "[args]",
    "Late()",
    "in_thread()",
    "in_child()",
]
HELPERS = """
    class Late:
        def __reduce__(self):
            return str, (str(self),)
        def __str__(self):
            return str(args.members)

    def read():
        return args.members

    def in_thread():
        with ThreadPoolExecutor() as pool:
            return pool.submit(read).result()

    def in_child():
        with multiprocessing.get_context("fork").Pool(1) as pool:
            return pool.apply(read)
"""


def test_among_calls_that_ignore_a_field_each_that_reads_it_in_any_way_runs_again(day):
    """The others come first, so that the interpreter has made its shortcuts."""
    branches = "".join(f"        if way == {n}: return {way}\n" for n, way in enumerate(WAYS))
    script = f"""{HEAD}{HELPERS}
    @tessel.task
    def look(way):
        ran(str(way))
{branches}
        return sum(args.years for _ in range(999))

    for result in [look(way) for way in range(-40, {len(WAYS)})]:
        print(result)
    """
    today = day({"script.py": script})
    today.run()
    for members in "--members=3", "--members=2":
        assert today.run(members) == dict.fromkeys(map(str, range(len(WAYS))), 1)
        assert any(line.endswith("a field that has changed: members") for line in today.said)
    assert today.run() == {}


UNWATCHED = {
    "a list by two names": "ids = args.ids\n    def use(n): return args.years, len(ids)",
    "in a large one": "b = [args.ids, 'x' * 9999]\n    def use(n): return args.years, len(b[0])",
    "the collector": "def use(n): return '3' in str(gc.get_referents(args)[0])",
    "its state": "def use(n): return object.__getstate__(args)['members']",
    "a cache": "read = functools.cache(lambda: args.members)\n    def use(n): return read()",
}


USING = """
    @tessel.task
    def look(n):
        ran("look")
        return use(n)

    print(*[look(n) for n in range(5)], args.members)
"""


@pytest.mark.parametrize("name", UNWATCHED)
def test_a_use_that_is_no_look_up_still_counts(day, name):
    today = day({"script.py": f"{HEAD}    {UNWATCHED[name]}{USING}"})
    today.run()
    assert today.run("--members=3", "--ids", "a")["look"] >= 5


@pytest.mark.parametrize("words", ["args.members = 2", "setattr(args, 'members', 2)"])
def test_an_assignment_that_changed_nothing_is_not_skipped_once_it_would(day, words):
    today = day({"script.py": f"{HEAD}    def use(n): {words}{USING}"})
    today.run()
    outcome = today.runner.run(today.folder, args=["--members=3"], options=["--reuse"])
    assert "the task changed the global `args`" in outcome.stderr
