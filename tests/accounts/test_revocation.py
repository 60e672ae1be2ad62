"""What an account has lost, it cannot go on using."""

import shutil

import psutil
import pytest

from tests.accounts.site import refused, succeeded
from tests.accounts.test_sharing import WHO
from tests.cluster.heads import is_alive
from tests.support.commands import wait_until

DETACHING = """
    import os, subprocess, tessel
    from pathlib import Path

    @tessel.task
    def simulate():
        model = subprocess.Popen(["env", "-i", "/bin/sleep", "300"], start_new_session=True)
        Path(signs, f"model-{model.pid}").touch()
        model.wait()

    signs = tessel.untracked(os.path.expanduser("~/signs"))
    os.mkdir(signs)
    simulate()
"""


@pytest.mark.parametrize("hides", [False, True])
def test_a_program_in_a_session_of_its_own_ends(hides, root, ann):
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann)
        with ann.start_script(DETACHING) as run:
            run.wait_for(lambda: any(ann.home.glob("signs/model-*")), "the model")
            model = psutil.Process(int(next(ann.home.glob("signs/*")).name.split("-")[1]))
            if hides:  # The account stops the template, which would have ended it.
                model.parent().parent().suspend()
            assert root.tessel("revoke", ann.uid) == "Revoked the credential of 61001.\n"
            wait_until(lambda: not is_alive(model), "the model to end")


def test_a_node_that_hears_no_head_serves_no_account_until_it_does(folder, root, ann):
    patch = "from tessel.node import branches\nbranches._LEASE_TICKS = 50\n"
    patch += "from tessel.cli import main\nexit(main())"
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann), root.tessel("down")
        nodes = [
            root.start_program(root.python, "-c", patch, "node", f"--name=node{n}") for n in "01"
        ]
        with nodes[0], nodes[1], root.start("head") as head, ann.start_script(DETACHING) as run:
            run.wait_for(lambda: any(ann.home.glob("signs/model-*")), "the model")
            psutil.Process(head.pid).suspend()

            def is_served():
                pids = (int(sign.name.split("-")[1]) for sign in ann.home.glob("signs/*"))
                return any(map(psutil.pid_exists, pids))

            wait_until(lambda: not is_served(), "the model to end")
            psutil.Process(head.pid).resume()
            run.wait_for(is_served, "the model to start again")


def test_older_records_do_not_bring_a_credential_back(root, ann):
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann)
        root.tessel("down")
        old = shutil.copytree(disk := root.cluster / "data/head0", root.home / "backup")
        root.tessel("up"), root.tessel("revoke", ann.uid), root.tessel("down")
        shutil.rmtree(disk), shutil.move(old, disk)
        root.tessel("up")
        assert "has been revoked" in refused(ann.start_script(WHO))
        wait_until(lambda: "revoked" in root.tessel("accounts"), "the head to hear of it")


def test_revoke_says_what_is_left_of_an_account_that_acted_as_the_owner(root, ann):
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann, "--as-owner")
        assert "may have copied the cluster's key" in root.tessel("revoke", ann.uid)


def test_tasks_have_the_groups_that_the_account_has_now(folder, root, ann):
    def set_groups(primary, other, name="61001"):
        (folder / "passwd").write_text(f"root:x:0:0::/:\n{name}:x:61001:{primary}::{ann.home}:\n")
        (folder / "group").write_text(f"team:x:{other}:{name}\n")

    source = WHO.replace("os.getuid()", "os.getgid(), os.getgroups()")
    mounts = "".join(f"mount --bind {folder}/{name} /etc/{name}; " for name in ("passwd", "group"))
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann), root.tessel("down"), set_groups(61001, 61601)
        up = f"{mounts}{root.python} -m tessel up"
        succeeded(root.start_program("unshare", "-m", "sh", "-ec", up))
        assert ann.run_script(source) == "(61001, [61001, 61601])\n"
        set_groups(61001, 61602)
        assert ann.run_script(source) == "(61001, [61001, 61602])\n"
        set_groups(61500, 61602, "ann")  # It was admitted by its number.
        assert ann.run_script(source) == "(61500, [61500, 61602])\n"
