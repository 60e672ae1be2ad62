"""An account's stopped job keeps its results, and never starts again unasked."""

import json
import shutil

import psutil
import pytest

from tests.accounts.site import branch_of, refused
from tests.support.commands import wait_until

DRAWS = """
    import os, sys, zlib, tessel

    draws = [tessel.task(os.urandom)(2_000_000) for _ in range(4)]
    print([zlib.crc32(draw) for draw in tessel.sync(draws)], flush=True)
    sys.exit(0 if os.path.exists("../go") else 3)
"""


def stop_once(person, source=DRAWS):
    with person.start_script(source) as run:
        assert run.wait() == 3, str(run)
        (person.home / "go").touch()
        return run.stdout


def test_a_credential_on_other_terms_does_not_start_it_again(root, ann):
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann, "--as-owner")
        printed = stop_once(ann)
        root.tessel("revoke", ann.uid), root.admit(ann)
        assert "with another credential" in refused(ann.start_script(DRAWS))
        root.tessel("revoke", ann.uid), root.admit(ann, "--as-owner")
        assert ann.run_script(DRAWS) == printed


def test_nodes_name_it_before_any_head_has_named_the_account(root, ann):
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann)
        stop_once(ann)
        [job] = ann.jobs()
        root.tessel("down")
        shutil.rmtree(root.cluster / "data/head0")
        root.tessel("up")
        assert [list(node["jobs"]) for node in root.nodes()] == [[job["id"]]] * 2
        root.admit(ann)
        assert "lost the records" in refused(ann.start_script(DRAWS))


@pytest.mark.parametrize("end", ["revoked", "killed"])
def test_local_copies_that_go_with_its_branches_are_made_again(end, folder, root, ann):
    def lasting_copies():
        files = root.cluster.glob("data/*/accounts/*/packs-1/*/*")
        return sum(file.suffix[1:].isdigit() for file in files)

    with root.running("--nodes=3", "--slots=1", f"--local={folder}/local"):
        root.admit(ann)
        printed = stop_once(ann)
        wait_until(lambda: lasting_copies() >= 8, "the first pass, which adds third copies")
        head = psutil.Process(json.loads(root.tessel("status", "--json"))["heads"][0]["pid"])
        wait_until(lambda: not head.children(), "its end")
        if end == "revoked":
            root.tessel("revoke", ann.uid)
        else:
            for node in root.nodes():
                branch_of(node, ann).kill()
        wait_until(lambda: lasting_copies() == 12, "another pass")
        root.admit(ann)
        assert ann.run_script(DRAWS) == printed


def test_one_that_the_owner_has_discarded_is_not_undone(root, ann):
    source = """
        import os, tessel

        with open("state", "a") as file:
            file.write(tessel.sync(tessel.task(str)("x")))
        raise SystemExit(0 if os.path.exists("../go") else 3)
    """
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann)
        stop_once(ann, source)
        root.tessel("cancel", "--any-user", "study.py")
        wait_until(lambda: root.jobs()[0]["state"] == "cancelled", "the job to stop")
        root.tessel("discard", "--any-user", "study.py")
        ann.run_script(source)
        assert (ann.work / "state").read_text() == "xx"
