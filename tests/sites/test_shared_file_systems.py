"""What NFS and Lustre do otherwise than a local disk, with stand-ins for their system calls."""

import os
import subprocess
import textwrap

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import EMBEDDED, SCRIPT, write_files

#: It grants no lease. A folder's `user.passed` is its list or its stripes, and new files get that.
FILE_SYSTEM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
#define NEXT(name, ...) ((int (*)())dlsym(RTLD_NEXT, name))(__VA_ARGS__)
int control(int file, int order, long with) {
    return order == F_SETLEASE ? (errno = EINVAL, -1) : NEXT("fcntl64", file, order, with);
}
ssize_t getxattr(const char *path, const char *name, void *value, size_t size) {
    return NEXT("getxattr", path, strcmp(name, NAME) ? name : "user.passed", value, size);
}
static void inherit(const char *path) {
    char value[256];
    long size = syscall(SYS_getxattr, dirname(strdupa(path)), "user.passed", value, sizeof value);
    if (size > 0)
        syscall(SYS_setxattr, path, "user.passed", value, size, 0);
}
int opened(const char *path, int flags, int mode) {
    int is_new = flags & O_CREAT && access(path, F_OK), file = NEXT("open64", path, flags, mode);
    if (is_new && file >= 0)
        inherit(path);
    return file;
}
int mkdir(const char *path, mode_t mode) { return NEXT("mkdir", path, mode) ?: (inherit(path), 0); }
__asm__(".globl open64, fcntl64\n.set open64, opened\n.set fcntl64, control");
"""


def run_on(attribute, tmp_path, source):
    library = tmp_path / "file-system.so"
    words = ["cc", "-w", "-shared", "-fPIC", f'-DNAME="{attribute}"', "-xc", "-", "-o", library]
    subprocess.run([*words, "-ldl"], input=FILE_SYSTEM, text=True, check=True)
    write_files(tmp_path / "work", {SCRIPT: with_imports(textwrap.dedent(source))})
    outcome = EMBEDDED.run(tmp_path / "work", env={"LD_PRELOAD": str(library), "TESSEL_SLOTS": "2"})
    assert outcome.status == 0, str(outcome)


def test_another_programs_later_lines_are_kept_without_leases(tmp_path):
    source = """
        @task
        def run(log: ReadWriteFile):
            with open(log, "a") as file:
                file.write("member\\n")
        run("../log")
    """
    with open(tmp_path / "log", "a", buffering=1) as log:
        log.write("start\n")
        run_on("none", tmp_path, source)
        log.write("end\n")
    assert (tmp_path / "log").read_text() == "start\nmember\nend\n"


@pytest.mark.parametrize("attribute", ["system.nfs4_acl", "lustre.lov"])
def test_outputs_take_what_their_own_folder_passes_on(attribute, tmp_path):
    # One entry, which files and folders inherit, for an account of four letters.
    entry = bytes.fromhex("00000001 00000000 00000003 00000001 00000004")
    passed = {"alice": entry + b"anna", "bob": entry + b"bert", "plain": None}
    for name, value in passed.items():
        (tmp_path / "work" / name).mkdir(parents=True)
        if value:
            os.setxattr(tmp_path / "work" / name, "user.passed", value)
    source = """
        @task
        def write(small: WriteFile, large: WriteFile, folder: WriteDir):
            Path(small).write_text("small")
            Path(large).write_bytes(b"x" * 2**21)
            os.makedirs(folder, exist_ok=True)
            Path(folder, "inner").write_text("inner")
        @task
        def add(folder: ReadWriteDir):
            Path(folder, "added").write_text("added")
            Path(folder + "-log").touch()
        for name in "alice", "bob", "plain":
            write(f"{name}/small", f"{name}/large", f"{name}/folder")
        barrier()
        for name in "alice", "bob", "plain":
            add(f"{name}/folder")
    """
    run_on(attribute, tmp_path, source)
    for name, value in passed.items():
        found = {
            path.name: os.getxattr(path, "user.passed") if os.listxattr(path) else None
            for path in (tmp_path / "work" / name).rglob("*")
        }
        names = "small", "large", "folder", "inner", "added", "folder-log"
        assert found == dict.fromkeys(names, value)
