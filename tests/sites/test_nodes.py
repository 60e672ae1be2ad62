"""`@task(nodes=N)`, with a real `mpirun`, on nodes that have their own host names and disks."""

import json
import signal
import textwrap

import psutil
import pytest

from tests.cluster.heads import is_alive
from tests.promises.testbed import send
from tests.sites.test_resources import FOUR, WAYS, write
from tests.support.cases import with_imports
from tests.support.commands import tessel, wait_until
from tests.support.machines import MPI_SETTINGS, Machines, require_machines
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

RANKS = """
    def ranks(count, program, **how):
        words = [*tessel.mpirun(count), "sh", "-ec", "rank=$OMPI_COMM_WORLD_RANK\\n" + program]
        return sorted(subprocess.check_output(words, text=True, **how).splitlines())
"""


@pytest.fixture
def machines(tmp_path):
    require_machines()
    with Machines(tmp_path) as machines:
        yield machines


def test_ranks_are_spread_evenly_with_their_nodes_threads_and_gpus(machines, tmp_path):
    source = """
    @task(nodes=3, cores=2, gpus=1)
    def model(count):
        return ranks(count, "echo $rank$(hostname):$OMP_NUM_THREADS:$CUDA_VISIBLE_DEVICES")
    print(*model(3))
    print(*model(6))
    """
    for name, gpus in ("a", "1,2"), ("b", "3"), ("c", "4,5"):
        machines.start(name, env={"CUDA_VISIBLE_DEVICES": gpus})
    write(tmp_path / "work", RANKS + source)
    outcome = machines.cluster.runner.run(tmp_path / "work", env=MPI_SETTINGS)
    expected = "0c:2:4 1a:2:1 2b:2:3\n0c:1:4 1c:1:4 2a:1:1 3a:1:1 4b:1:3 5b:1:3\n"
    assert outcome.stdout == expected, str(outcome)


@WAYS
def test_one_machine_runs_all_ranks(way, tmp_path):
    require_machines()
    source = """
    print(*task(nodes=2, cores=2)(ranks)(2, "echo $rank:$OMP_NUM_THREADS"))
    """
    write(tmp_path, RANKS + source)
    outcome = way.run(tmp_path, env=MPI_SETTINGS | FOUR)
    assert outcome.stdout == "0:2 1:2\n", str(outcome)


FILES = """
    import tempfile
    # Each rank in turn finds what those on the other machines have done.
    TURNS = '''
        until [ $rank = 0 -o -e turn$rank ]; do sleep 0.02; done
        (cd "$HERE"
        echo $rank $(cat namelist forcing; ls old run) $(tail -c1 big)
        case $rank in
            0) rm old/a; : > log; echo 0 > run/new;;
            1) mv old/b old/moved; head -c 3000000 /dev/zero > large; echo 1 > run/7;;
            2) rm old/moved; mkdir made; cp namelist made/;;
        esac
        echo $rank >> log; echo $rank >> notes)
        touch turn$((rank + 1))
    '''
    @task(nodes=3)
    def model(namelist: ReadFile, big: ReadFile, run: ReadWriteDir, log: WriteFile, _: WriteFile):
        with tempfile.TemporaryDirectory() as folder:
            seen = ranks(3, TURNS, cwd=folder, env=os.environ | {"HERE": os.getcwd()})
        os.remove("old/c")
        return seen, os.listdir("old"), ranks(3, "ls old")
    print(*model("namelist", "big", "run", "log", "large"), sorted(os.listdir()), sep="\\n")

    @task
    def prepare(text):
        time.sleep(0.3)
        subprocess.run(f"echo {text} > for''cing", shell=True)
    @task(nodes=2)
    def remote_read():
        return ranks(2, "[ $rank = 0 ] || cat for''cing")
    print([(prepare(text), remote_read()) for text in ("wet", "dry")])
"""


def test_all_ranks_have_one_view_of_files_and_the_result_is_line_by_line(machines, tmp_path):
    machines.start("a", "b", "c")
    files = {
        name: name for name in ["namelist", "forcing", "log", "notes", "old/a", "old/b", "old/c"]
    }
    files |= {f"run/{number}": "x\n" for number in range(40)} | {"big": b"z" * 2**21}
    files[SCRIPT] = with_imports(textwrap.dedent(RANKS + FILES))
    expected, actual = run_with_oracle(machines.cluster.runner, tmp_path, files, env=MPI_SETTINGS)
    assert expected.status == 0, str(expected)
    assert_same(expected, actual)


def test_a_file_and_a_listing_are_checked_on_every_machine(machines, tmp_path):
    source = """
    for command in "cat data/table || echo missing", "echo data/*":
        print(*task(nodes=2)(ranks)(2, command))
    """
    write(work := tmp_path / "work", RANKS + source)
    (work / "data").mkdir()
    (work / "data/table").write_text("new\n")
    machines.start("a", hidden=[work / "data"])
    machines.start("b")
    outcome = machines.cluster.runner.run(work, env=MPI_SETTINGS)
    assert outcome.stdout == "new new\ndata/table data/table\n", str(outcome)


LOSS = """
    @task(nodes=2)
    def model(run: ReadWriteDir):
        ranks(2, f'''
            echo attempt >> run/$rank; echo attempt >> undeclared$rank
            [ -e {here}/go ] || {{ touch {here}/$rank-$(hostname)-$$; exec sleep 600; }}
        ''')
    os.mkdir("run")
    model("run")
    meet("called", "look")
    print(sorted(name for name in os.listdir("run/..") if name.startswith(".")))
"""


@pytest.mark.parametrize(
    "lost", ["first node", "other node", "first machine", "other machine", "other rank"]
)
def test_losing_any_part_ends_every_rank_and_only_the_next_attempt_shows(lost, machines, tmp_path):
    machines.start("a", "b", "c")
    write(work := tmp_path / "work", RANKS + LOSS)
    with machines.cluster.runner.start(work, env=MPI_SETTINGS) as running:
        running.wait_for(lambda: len([*work.glob("meeting/*-*")]) == 2, "both ranks")
        found = [file.name.split("-") for file in sorted(work.glob("meeting/*-*"))]
        ranks = [psutil.Process(int(pid)) for *_, pid in found]
        assert not [*work.glob("run/*"), *work.glob("undeclared*")]
        for name in "go", "look":
            (work / "meeting" / name).touch()
        node = psutil.Process(machines.nodes[found[lost.startswith("other")][1]].pid)
        doomed = {"node": [node], "machine": [node, *node.children(True)], "rank": ranks[1:]}
        for number in signal.SIGSTOP, signal.SIGKILL:
            send(reversed(doomed[lost.split()[1]]), number)
        outcome = running.finish()
    assert (outcome.status, outcome.stdout) == (0, "[]\n"), str(outcome)
    wait_until(lambda: not any(map(is_alive, ranks)), "the first attempt's ranks to end")
    made = "run/0", "run/1", "undeclared0", "undeclared1"
    assert [(work / name).read_text() for name in made] == ["attempt\n"] * 4
    assert not [name for name in outcome.files if name.startswith(".")]


def test_a_killed_script_ends_every_rank_and_resumes(machines, tmp_path):
    machines.start("a", "b")
    write(work := tmp_path / "work", RANKS + LOSS)
    with machines.cluster.runner.start(work, env=MPI_SETTINGS) as running:
        running.wait_for(lambda: len([*work.glob("meeting/*-*")]) == 2, "both ranks")
        ranks = [psutil.Process(int(file.name.split("-")[2])) for file in work.glob("meeting/*-*")]
        running.kill()
    wait_until(lambda: not any(map(is_alive, ranks)), "the ranks to end")
    for name in "go", "look":
        (work / "meeting" / name).touch()
    outcome = machines.cluster.runner.run(work, env=MPI_SETTINGS)
    assert (outcome.status, (work / "run/1").read_text()) == (0, "attempt\n"), str(outcome)
    assert not [name for name in outcome.files if name.startswith(".")]


def test_a_call_waits_for_the_lost_machine_that_has_the_gpu(machines, tmp_path):
    source = """
    @task(gpus=1)
    def train():
        meet("begun", "go")
        return os.environ["CUDA_VISIBLE_DEVICES"]
    print(train())
    """
    machines.start("a", "b", env={"CUDA_VISIBLE_DEVICES": ""})
    machines.start("c", env={"CUDA_VISIBLE_DEVICES": "1"})
    write(work := tmp_path / "work", source)
    with machines.cluster.runner.start(work) as running:
        running.wait_for((work / "meeting/begun").exists, "the call")
        machines.nodes["c"].kill()
        running.wait_for(lambda: "asks for gpus=1, and those" in running.stderr, "the notice")
        (work / "meeting/go").touch()
        machines.start("c", env={"CUDA_VISIBLE_DEVICES": "2"})
        assert running.finish().stdout == "2\n"


def test_a_model_that_fails_raises_and_leaves_its_log(machines, tmp_path):
    source = """
    @task(nodes=2)
    def model(log: WriteFile, then):
        ranks(2, f"[ $rank = 0 ] || {{ echo blew up > {log}; {then}; }}")
    try:
        sync(model("log", "exit 3"))
    except subprocess.CalledProcessError as error:
        print(error.returncode, Path("log").read_text())
    """
    machines.start("a", "b")
    write(tmp_path / "work", RANKS + source)
    outcome = machines.cluster.runner.run(tmp_path / "work", env=MPI_SETTINGS)
    assert outcome.stdout == "3 blew up\n\n", str(outcome)


@pytest.mark.parametrize("apart", ["a", "b"])
def test_it_is_refused_before_it_starts_with_no_shared_file_system(apart, machines, tmp_path):
    write(work := tmp_path / "work", "sync(task(nodes=2)(lambda: os.write(2, b'BEG' + b'UN'))())")
    for name in "ab":
        machines.start(name, hidden=[work] * (name == apart))
    outcome = machines.cluster.runner.run(work)
    line = len((work / SCRIPT).read_text().splitlines())
    assert f"{SCRIPT}:{line}) runs on several nodes, so it needs a file system" in outcome.stderr
    assert outcome.status and "BEGUN" not in outcome.stderr


def test_too_many_nodes_stop_the_job_by_name(cluster, tmp_path):
    write(tmp_path, "sync(task(nodes=3)(abs)(1))")
    assert "asks for nodes=3, more than the machines have" in cluster.runner.run(tmp_path).stderr


def test_whole_nodes_are_neither_shared_nor_starved(cluster, tmp_path):
    source = """
    import json
    @task
    def work():
        start = time.monotonic()
        time.sleep(0.02)
        return start, time.monotonic()
    if sys.argv[1] == "small":
        spans = [work() for _ in range(20)]
        while not ((here / "a-done").exists() and (here / "b-done").exists()):
            sync(spans[-20]), spans.append(work()), (here / "small").touch()
    else:
        meet(sys.argv[1], "a", "b", "small")
        spans = sync([work.options(nodes=2)() for _ in range(4)])
        meet(sys.argv[1] + "-done")
    print(json.dumps(sync(spans)))
    """
    write(tmp_path, source)
    with (
        cluster.runner.start(tmp_path, args=["small"]) as small,
        cluster.runner.start(tmp_path, args=["a"]) as one,
        cluster.runner.start(tmp_path, args=["b"]) as other,
    ):
        wide = json.loads(one.finish().stdout) + json.loads(other.finish().stdout)
        spans = wide + json.loads(small.finish().stdout)
    assert [sum(a < end and start < b for a, b in spans) for start, end in wide] == [1] * 8


def test_all_ranks_have_the_scripts_umask_and_limits(machines, tmp_path):
    source = """
    import resource
    os.umask(0o077)
    resource.setrlimit(resource.RLIMIT_STACK, (2**26, resource.getrlimit(resource.RLIMIT_STACK)[1]))
    print(*task(nodes=2)(ranks)(2, "echo $(umask):$(ulimit -s)"))
    """
    machines.start("a", "b")
    write(tmp_path / "work", RANKS + source)
    outcome = machines.cluster.runner.run(tmp_path / "work", env=MPI_SETTINGS)
    assert outcome.stdout == "0077:65536 0077:65536\n", str(outcome)


def test_a_cancelled_call_on_one_node_leaves_no_rank(cluster, tmp_path):
    require_machines()
    source = """
    sync(task(cores=2)(ranks)(2, f"touch {here}/rank-$$; exec sleep 600"))
    """
    write(tmp_path, RANKS + source)
    with cluster.runner.start(tmp_path, env=MPI_SETTINGS) as running:
        running.wait_for(lambda: len([*tmp_path.glob("meeting/rank-*")]) == 2, "both ranks")
        ranks = [psutil.Process(int(file.name[5:])) for file in tmp_path.glob("meeting/rank-*")]
        tessel("cancel", "--cluster", cluster.folder, tmp_path / SCRIPT)
        wait_until(lambda: not any(map(is_alive, ranks)), "the ranks to end")


@pytest.mark.parametrize("end", ["discard", "fresh", "finish"])
def test_a_lost_attempts_folder_goes_with_its_job(end, cluster, tmp_path):
    write(tmp_path, 'sync(task(abs)(1))\nassert (here / "go").exists()')
    assert cluster.runner.run(tmp_path).status
    [job] = [job for job in cluster.status()["jobs"] if job["folder"] == str(tmp_path)]
    own, others = (
        tmp_path / f".tessel-{start}-nodes-1-1-1" for start in (job["id"][:16], "0" * 16)
    )
    own.mkdir(), others.mkdir(), (tmp_path / "meeting/go").touch()
    if end == "discard":
        tessel("cancel", "--cluster", cluster.folder, job["id"])
        tessel("discard", "--cluster", cluster.folder, job["id"])
    else:
        assert cluster.runner.run(tmp_path, options=["--fresh"] * (end == "fresh")).status == 0
    assert (own.exists(), others.exists()) == (False, True)


def test_a_rank_finds_its_open_file_emptied_by_another_machines(machines, tmp_path):
    source = """
    print(*task(nodes=2)(ranks)(2, '''
        after() { until [ -e $1 ]; do sleep 0.02; done; }
        case $rank in
            0) exec 3< table; read row <&3; touch opened; after emptied; echo $row $(cat <&3);;
            1) after opened; : > table; touch emptied;;
        esac
    '''))
    """
    machines.start("a", "b")
    files = {SCRIPT: with_imports(textwrap.dedent(RANKS + source)), "table": "1990\n1991\n"}
    expected, actual = run_with_oracle(machines.cluster.runner, tmp_path, files, env=MPI_SETTINGS)
    assert expected.stdout == "1990\n", str(expected)
    assert_same(expected, actual)
