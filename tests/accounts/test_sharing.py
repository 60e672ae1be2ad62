"""Admitted accounts run their jobs as themselves, and none can reach another's."""

import json
import os
import re
import shutil
import urllib.request

import numpy as np

from tessel.net.cluster import Cluster
from tessel.protocol.heads import Survey
from tests.accounts.site import refused, succeeded
from tests.cluster.heads import with_client
from tests.support.commands import wait_until

#: It leaves its secret in a value, a large value, a file, a scratch file and its output, and waits.
STUDY = """
    import os, time, numpy, tessel
    from pathlib import Path

    @tessel.task
    def make(secret, given, file: tessel.WriteFile):
        Path(file).write_bytes(given)
        return numpy.frombuffer(secret.encode() * 300_000, "u1").copy()

    @tessel.task
    def wait(secret, value, file: tessel.ReadFile, log: tessel.WriteFile):
        Path(log).write_text(secret)
        Path(home, "waiting").touch()
        while not Path(home, "go").exists():
            time.sleep(0.05)
        same = Path(file).read_bytes() == value.tobytes()
        return os.getuid(), os.getgid(), os.getgroups(), numpy.__version__, same

    home = tessel.untracked(os.path.expanduser("~/signs"))
    os.makedirs(home, exist_ok=True)
    secret, between = f"embargoed-{os.getuid()}", tessel.scratch("between")
    value = make(secret, secret.encode() * 300_000, between)
    make(secret, secret.encode() * 3_000_000, "result.bin")
    print(*tessel.sync(wait(secret, value, between, "log.txt")))
"""
WHO = """
    import os, tessel

    @tessel.task
    def who():
        return os.getuid()

    print(tessel.sync(who()))
"""


def wait_in_task(person, run):
    run.wait_for((person.home / "signs/waiting").exists, "its last task")


def let_finish(person, run):
    (person.home / "signs/go").touch()
    assert run.wait() == 0, str(run)
    return run.stdout


def files_with(text, person, folder):
    with person.start_program("grep", "-rlsF", "--devices=skip", text, *folder.rglob("*")) as grep:
        grep.wait()
        return set(grep.stdout.split())


def dashboard_of(person):
    with person.start("dashboard") as command:
        command.wait_for(lambda: "Metrics" in command.stdout, "the address")
        address, token = re.search(r"(http://\S+)/#token=(\S+)", command.stdout).groups()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.addheaders = [("Authorization", f"Bearer {token}")]
        with opener.open(f"{address}/state") as response:
            return response.read().decode()


def test_an_account_looks_back_only_at_its_own_jobs(folder, root, ann, bob):
    failing = "import tessel\nopen('out', 'w').close()\ntessel.task(int)('embargoed')"
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann), root.admit(bob)
        with ann.start_script(failing) as run:
            assert run.wait() == 1
        bob.run_script(WHO)
    [job] = ann.jobs()
    assert "embargoed" in ann.tessel("failed", job["id"]) and "study.py:2" in ann.tessel(
        "how", "out"
    )
    assert bob.jobs() == []
    for path in ann.home, ann.work, ann.home / ".tessel":
        path.chmod(0o755)
    for home in bob.env["TESSEL_HOME"], ann.env["TESSEL_HOME"]:
        bob.env["TESSEL_HOME"] = home
        for command in "failed", "cost":
            assert "has a logbook in" in bob.refusal(command, job["id"])
        assert "no run in" in bob.refusal("how", ann.work / "out")


def test_two_accounts_with_their_own_numpy_run_at_once_and_stay_apart(folder, root, ann, bob):
    with root.running("--nodes=2", "--slots=2", f"--local={folder}/local"):
        (root.cluster / "key").chmod(0o644)  # It is out of reach so far, and must stay so.
        root.admit(ann), root.admit(bob)
        with ann.start_script(STUDY) as anns, bob.start_script(STUDY) as bobs:
            wait_in_task(ann, anns), wait_in_task(bob, bobs)
            ids = {job["user"]: job["id"] for job in root.jobs()}
            for one, other in (ann, bob), (bob, ann):
                own, foreign = ids[str(one.uid)], ids[str(other.uid)]
                assert len(files_with(f"embargoed-{one.uid}", one, folder)) > 4
                assert not files_with(f"embargoed-{other.uid}", one, folder)
                seen = one.tessel("status", "--json")
                assert own in seen and foreign not in seen
            page = dashboard_of(bob)
            assert own[:8] in page and foreign[:8] not in page
            for words in "cancel --any-user", "discard --any-user", "why", "follow":
                assert "no unfinished job matches" in bob.refusal(*words.split(), foreign)
            for words in "logs", "down", "drain node0", "recover", "admit 61002", "revoke 61001":
                assert "only the cluster's owner" in bob.refusal(*words.split())
            assert not files_with((root.cluster / "key").read_text(), bob, folder)
            assert "only 61001's credential" in root.refusal("fetch", foreign, "result.bin")
            assert bob.tessel("fetch", own, "result.bin", "-").startswith("embargoed-61002")
            assert let_finish(ann, anns) == f"61001 61001 [] {np.__version__} True\n"
            assert let_finish(bob, bobs) == "61002 61002 [] 2.4.99 True\n"
            assert (anns.stderr, bobs.stderr) == ("", "")
        assert (ann.work / "result.bin").stat().st_uid == ann.uid
        wait_until(lambda: not any(node["jobs"] for node in root.nodes()), "their data to go")


def test_nothing_of_roots_is_within_a_tasks_reach(folder, root, ann):
    source = f"""
        import os, psutil, tessel

        @tessel.task
        def look():
            family = [p for p in psutil.Process().parents() if p.uids().real == os.getuid()]
            files = [file.path for one in family for file in one.open_files()]
            return (
                os.access(tessel.untracked("{folder}/project-0/basin/key"), os.R_OK),
                any("SLURM_JWT" in one.environ() or "TOKEN" in one.environ() for one in family),
                any(file.endswith("node0.log") or file.endswith("node1.log") for file in files),
                len(family),
            )

        print(*tessel.sync(look()))
    """
    root.env |= {"SLURM_JWT": "secret", "TOKEN": "secret"}
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann)
        assert ann.run_script(source) == "False False False 2\n"


def test_the_key_runs_no_other_accounts_job(root, ann):
    with root.running("--nodes=2", "--slots=1", "--tls"):
        ann.cluster = shutil.copytree(root.cluster, ann.home / "copy")
        succeeded(root.start_program("chown", "-R", ann.uid, ann.cluster))
        assert "`tessel admit 61001`" in refused(ann.start_script(WHO))


def test_a_cluster_that_is_not_root_admits_only_those_who_are_to_act_as_its_owner(ann, bob):
    with ann.running("--nodes=2", "--slots=1"):
        assert "add --as-owner" in ann.refusal("admit", bob.uid)
        assert not os.listdir(ann.work)
        ann.admit(bob, "--as-owner")
        assert bob.run_script(WHO) == f"{ann.uid}\n"
        assert ann.tessel("accounts").split("\n")[1].split() == [
            "61002",
            "the",
            "owner",
            "admitted",
        ]


def test_a_revoked_account_stops_and_resumes_once_it_is_admitted_again(root, ann):
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann)
        with ann.start_script(STUDY) as run:
            wait_in_task(ann, run)
            wait_until(lambda: ann.jobs()[0]["done"] == 2, "the first tasks to be done")
            root.tessel("revoke", ann.uid)
            assert run.wait() == 1 and "has been revoked" in run.stderr, str(run)
        wait_until(lambda: not any(n["busy_cores"] for n in root.nodes()), "its task to end")
        assert "has been revoked" in refused(ann.start_script(STUDY))
        old = ann.cluster.rename(ann.home / "old")
        root.admit(ann)
        assert "has been revoked" in ann.refusal("jobs", "--cluster", old)
        with ann.start_script(STUDY, "--report=../report") as run:
            assert let_finish(ann, run).endswith("True\n")
        assert json.loads((ann.home / "report").read_text())["skipped"] == 2


def test_a_node_that_cannot_work_for_an_account_says_why(folder, root, ann):
    (folder / "closed").mkdir(mode=0o700)
    with root.running("--nodes=2", "--slots=1", f"--data={folder}/closed"):
        root.admit(ann)
        said = refused(ann.start_script(WHO))
        assert f"cannot work as 61001: the account cannot reach {folder}/closed" in said


def test_mistakes_are_named(root, ann):
    with root.running("--nodes=2", "--slots=1"):
        (root.cluster / "notes.txt").touch()
        assert "could then reach 'notes.txt'" in root.refusal("admit", ann.uid)
        (root.cluster / "notes.txt").unlink()
        root.admit(ann)
        for words, message in {
            ("admit", "no-such-person"): "has no account",
            ("admit", "../x"): "is no login name",
            ("admit", "0"): "--as-owner if you mean it",
            ("admit", "4294967295"): "has no account",
            ("admit", ann.uid, "--as-owner"): "on other terms",
            ("admit", ann.uid, "--to", ann.cluster): "File exists",
            ("revoke", "61002"): "never admitted",
        }.items():
            assert message in root.refusal(*words)
        ann.cluster.chmod(0o644)
        assert "other users can read" in ann.refusal("jobs")
        ann.cluster.write_text(ann.cluster.read_text()[:-200])
        assert "as `tessel admit` wrote it" in ann.refusal("jobs")


def test_root_keeps_no_data_in_a_folder_that_an_account_has_made_for_it(folder, root, ann):
    with root.running("--nodes=2", "--slots=1", f"--data={folder}/tmp"):
        root.tessel("down")
        [data] = folder.glob("tmp/tessel-*")
        shutil.rmtree(data)  # As on a machine that is new.
        succeeded(ann.start_program("mkdir", data))
        assert f"{data} belongs to account 61001" in root.refusal("up")
        assert not os.listdir(data)


def test_the_owner_leaves_room_while_an_account_is_admitted(root, ann):
    def rooms():
        seen = with_client(Cluster(root.cluster), lambda heads: heads.ask(Survey(nodes=True)))
        return {node.status.room for node in seen.nodes}

    with root.running("--nodes=2", "--slots=1", "--store-size=80MB"):
        assert rooms() == {60_000_000}
        root.admit(ann)
        wait_until(lambda: rooms() == {45_000_000}, "the owner's room to shrink")
        root.tessel("revoke", ann.uid)
        wait_until(lambda: rooms() == {60_000_000}, "the owner's room to grow")


def test_an_account_that_fills_the_stores_leaves_room_for_the_others(root, ann):
    source = """
        import os, tessel

        held = []
        for _ in range(%d):
            held.append(tessel.task(os.urandom)(1_000_000))
            tessel.sync(tessel.task(len)(held[-1]))
        print(sum(map(len, tessel.sync(held))))
    """
    with root.running("--nodes=2", "--slots=1", "--store-size=60MB"):
        root.admit(ann)
        with ann.start_script(source % 200) as run:
            run.wait_for(lambda: "--store-size" in run.stderr, "the stores to refuse it")
        assert root.run_script(source % 8) == "8000000\n"


def test_an_accounts_share_leaves_its_results_their_second_copies(root, ann):
    source = """
        import os, sys, tessel

        tessel.sync([tessel.task(os.urandom)(2_000_000) for _ in range(44)])
        sys.exit("all done")
    """
    with root.running("--nodes=3", "--slots=1", "--store-size=100MB"):
        root.admit(ann)
        with ann.start_script(source) as run:
            assert run.wait() == 1 and "all done" in run.stderr, str(run)
        root.tessel("drain", "node0")


def test_tasks_have_the_group_that_their_script_has_changed_to(folder, root, ann):
    (folder / "passwd").write_text(f"root:x:0:0::/:\nann:x:61001:61001::{ann.home}:\n")
    (folder / "group").write_text("team:x:61601:ann\n")
    mounts = "".join(f"mount --bind {folder}/{name} /etc/{name}; " for name in ("passwd", "group"))
    (ann.work / "study.py").write_text("import os, tessel\nprint(tessel.task(os.getgid)())")
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann), root.tessel("down")
        up = f"{mounts}{root.python} -m tessel up"
        succeeded(root.start_program("unshare", "-m", "sh", "-ec", up))
        ann.gid = 61601
        assert ann.tessel("run", "study.py") == "61601\n"
