"""A program that sees the node's disk finds the task's version of a file, or is refused."""

import os
import subprocess
import textwrap

import pytest

from tests.cluster.test_ssh import sshd  # noqa: F401
from tests.support.cases import lines_named, with_imports
from tests.support.scripts import SCRIPT, write_files

#: `r NAME` prints a file or -, `a NAME` adds to one, `deny` forbids ptrace and `jail` calls chroot.
MODEL = r"""
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_ptrace, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    if (!strcmp(words[1], "deny")) {
        prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules});
    }
    if (!strcmp(words[1], "deny") || !strcmp(words[1], "exec"))
        return execv(words[2], words + 2);
    if (!strcmp(words[1], "jail"))
        return chroot(".") && errno == EPERM;
    char text[99] = "-";
    FILE *file = fopen(count > 2 ? strtok(words[2], ":") : "namelist", words[1]);
    if (*words[1] == 'a')
        return fputs("+", file) < 0;
    if (file)
        fgets(text, sizeof text, file);
    return puts(text) < 0;
}
"""


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("programs")
    for name, flag in ("static", "-static"), ("dynamic", "-w"):
        words = ["cc", flag, "-xc", "-", "-o", folder / name]
        subprocess.run(words, input=MODEL, text=True, check=True)
    os.link(folder / "static", folder / "apptainer")
    os.link(folder / "dynamic", folder / "srun")
    return folder


def run(cluster, programs, folder, mode, command, before='Path("namelist").write_text(str(m))'):
    """Each task waits until the script has written every member's namelist."""
    source = f"""
        GATE = tessel.untracked("../gate")
        @task
        def model(path: {mode}):
            while not os.path.exists(GATE): time.sleep(0.01)
            return subprocess.getoutput({command.replace("@", f"{programs}/")!r})
        results = []
        for m in range(3):
            {before}
            results.append(model({"run" if "Dir" in mode else "namelist"!r}))
        Path(GATE).touch()
        print(*results)
    """
    source = with_imports(textwrap.dedent(source))
    write_files(folder / "work", {SCRIPT: source, "namelist": "old", "run/namelist": "old"})
    outcome = cluster.runner.run(folder / "work")
    if outcome.status:
        line = source.lstrip().split("results.append")[0].count("\n") + 1
        assert "cannot follow" in outcome.stderr and not outcome.stdout, str(outcome)
        assert (SCRIPT, line) in lines_named(outcome.stderr)
    return outcome


@pytest.mark.parametrize(
    "command", ["@apptainer r", "@dynamic deny @static r", "@srun r", "@dynamic jail"]
)
def test_stale_input_at_its_name_is_refused(command, cluster, programs, tmp_path):
    assert run(cluster, programs, tmp_path, "ReadFile", command).status == 1


@pytest.mark.parametrize(
    "command",
    [
        "@apptainer r namelist",
        "@apptainer r namelist:/in/the/container",
        "@dynamic deny @static r namelist",
        "@apptainer r /dev/stdin < namelist",
        "d=$(mktemp -d); cp namelist $d; cd $d; @apptainer r; rm -r $d",
        "@static exec @dynamic exec @static r",
    ],
)
def test_input_that_is_handed_over_is_found(command, cluster, programs, tmp_path):
    assert run(cluster, programs, tmp_path, "ReadFile", command).stdout == "0 1 2\n"


@pytest.mark.parametrize(
    ("mode", "command", "printed"),
    [
        ("ReadFile", "unshare -U cat namelist", ""),
        ("ReadFile", "unshare -rmpf --mount-proc cat namelist", ""),
        ("ReadFile", "unshare -m sh -c 'mount --bind . /mnt && cat /mnt/namelist'", ""),
        (
            "ReadFile",
            "unshare -m sh -c 'mount --bind namelist /etc/hosts; cat /etc/hosts'",
            "0 1 2",
        ),
        (
            "ReadWriteDir",
            "cd run; printf + >> namelist; unshare -U cat namelist",
            "old+ old++ old+++",
        ),
    ],
)
def test_namespaces(mode, command, printed, cluster, programs, tmp_path):
    if os.getuid() or subprocess.call(["unshare", "-rmpf", "--mount-proc", "true"]):
        pytest.skip("this needs root, and user namespaces")
    before = "" if "Dir" in mode else 'Path("namelist").write_text(str(m))'
    assert run(cluster, programs, tmp_path, mode, command, before).stdout.strip() == printed


@pytest.mark.parametrize(
    "command", ["@apptainer r < namelist", "IN=namelist @dynamic deny @static r"]
)
def test_handed_input_that_is_opened_by_name_is_refused(command, cluster, programs, tmp_path):
    assert "is opened on the disk" in run(cluster, programs, tmp_path, "ReadFile", command).stderr


def test_input_that_the_disk_holds_too_is_found(cluster, programs, tmp_path):
    outcome = run(cluster, programs, tmp_path, "ReadFile", "@apptainer r", before="")
    assert outcome.stdout == "old old old\n"


def test_folder_that_it_runs_in_is_found(cluster, programs, tmp_path):
    command = "cd run; @apptainer a; @apptainer r"
    outcome = run(cluster, programs, tmp_path, "ReadWriteDir", command, before="")
    assert outcome.stdout == "old+ old++ old+++\n"


def test_update_by_name_is_refused_before_it_is_made(cluster, programs, tmp_path):
    outcome = run(cluster, programs, tmp_path, "ReadWriteFile", "@apptainer a", before="")
    assert (outcome.status, outcome.files["namelist"][1]) == (1, b"old")


@pytest.mark.parametrize(
    ("mode", "command"),
    [("WriteFile", "@apptainer r"), ("str", "echo new > namelist; @apptainer r")],
)
def test_output_that_it_was_not_handed_is_refused(mode, command, cluster, programs, tmp_path):
    assert run(cluster, programs, tmp_path, mode, command, before="").status == 1


# With another home, no .bashrc of this machine's can add to what the commands print.
@pytest.mark.parametrize(
    "sshd", [["Subsystem sftp internal-sftp", "SetEnv HOME=/nonexistent"]], indirect=True
)
@pytest.mark.usefixtures("sshd")
def test_ssh_is_refused_unless_it_carries_the_file(cluster, programs, tmp_path):
    ssh = os.environ["TESSEL_SSH"]
    copy = f"scp {ssh.removeprefix('ssh')} namelist ash:{tmp_path}/copy$(cat namelist); echo $?"
    commands = {f"{ssh} -n ash cat $PWD/namelist": "", f"{ssh} ash cat < namelist": "0 1 2\n"}
    for at, (command, printed) in enumerate((commands | {copy: "0 0 0\n"}).items()):
        assert run(cluster, programs, tmp_path / str(at), "ReadFile", command).stdout == printed
    assert (tmp_path / "copy1").read_text() == "1"


@pytest.mark.parametrize("command", ["@apptainer r", "@srun r other"])
def test_undeclared_file_that_the_script_reuses_is_refused(command, cluster, programs, tmp_path):
    assert "overwrote" in run(cluster, programs, tmp_path, "str", command).stderr


def test_the_scripts_growing_log_is_no_reason_to_refuse(cluster, programs, tmp_path):
    before = 'with open("log", "a") as log: print(m, file=log)'
    outcome = run(cluster, programs, tmp_path, "str", "@srun r", before)
    assert outcome.stdout == "old old old\n" and "cannot follow" in outcome.stderr
