"""A resume undoes what libraries' own threads have written, and a claim that was left open."""

import shutil
import subprocess

import pytest

from tests.files.test_second_runs import BEFORE, Study
from tests.support.scripts import write_files

#: As in Polars and Arrow, the script's thread only looks at a path. Another opens it.
LIBRARY = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/stat.h>
static char *name, *mode, text[99];
static void *work(void *unused) {
    FILE *file = fopen(name, mode);
    *mode == 'r' ? (void)fgets(text, sizeof text, file) : (void)fputs(text, file);
    fclose(file);
    return NULL;
}
static char *aside(char *path, char *how) {
    pthread_t thread;
    name = path, mode = how;
    pthread_create(&thread, NULL, work, NULL);
    pthread_join(thread, NULL);
    return text;
}
char *load(char *path) {
    struct statx status;
    statx(AT_FDCWD, path, 0, STATX_ALL, &status);
    return aside(path, "r");
}
void store(char *folder, char *path, char *content) {
    mkdir(folder, 0777);
    snprintf(text, sizeof text, "%s", content);
    aside(path, "w");
}
"""
MODULES = {
    "polars/__init__.py": """
        import ctypes, os
        native = ctypes.CDLL(os.path.dirname(__file__) + "/../native.so")
        native.load.restype = ctypes.c_char_p
    """,
    "polars/lazyframe/frame.py": """
        import os
        from polars import native
        def read_csv(path):
            return native.load(path.encode()).decode()
        def sink_csv(text, path):
            os.path.exists(path)
            native.store(b".", path.encode(), text.encode())
    """,
    "pyarrow/__init__.py": "",
    "pyarrow/dataset.py": """
        import os, uuid
        from polars import native
        def write_dataset(text, base_dir, existing_data_behavior="overwrite_or_ignore"):
            basename_template = uuid.uuid4().hex + "-{i}.parquet"
            os.path.exists(base_dir)
            path = f"{base_dir}/{basename_template.format(i=0)}"
            native.store(base_dir.encode(), path.encode(), text.encode())
    """,
}
IMPORTS = """import sys; sys.path.insert(0, os.path.abspath("../site-packages"))
from polars.lazyframe.frame import read_csv, sink_csv
from pyarrow.dataset import write_dataset
"""


@pytest.fixture
def study(cluster, tmp_path):
    return Study(cluster.runner, tmp_path)


@pytest.fixture
def libraries(tmp_path):
    if not shutil.which("cc"):
        pytest.skip("needs a C compiler")
    write_files(folder := tmp_path / "site-packages", MODULES | {"native.c": LIBRARY})
    command = ["cc", "-shared", "-fPIC", "-pthread", "native.c", "-o", "native.so"]
    subprocess.run(command, cwd=folder, check=True)


def resumed(study, lines, *, after_a_crash=False):
    study.fail(lines)
    if after_a_crash:
        study.crash(lines)
    return study.run(lines).stdout


def test_a_table_that_threads_rewrite_is_updated_once(study, libraries):
    resumed(study, IMPORTS + 'for _ in "ab": sink_csv(read_csv("balance") + "+", "balance")')
    assert study.files() == BEFORE | {"balance": "0++"}


@pytest.mark.parametrize("start", ["new", "empty", "old"])
def test_a_data_set_with_random_names_has_each_part_once(start, study, libraries):
    old = ["0"] * (start == "old")
    write_files(study.work, {f"set/{'0' * 32}-0.parquet": text for text in old})
    lines = IMPORTS + 'os.makedirs("set", exist_ok=True)\n' * (start == "empty")
    lines += 'for part in "12": write_dataset(part, "set")\nprint(len(os.listdir("set")))'
    assert resumed(study, lines, after_a_crash=start == "old") == f"{2 + len(old)}\n"
    assert sorted(t for n, t in study.files().items() if n[:3] == "set") == [*old, "1", "2"]


def test_parts_that_a_resume_skips_stay(study, libraries):
    lines = """for part in "12":
    if not os.path.exists(f"done{part}"):
        os.system("true")
        write_dataset(part, "set")
        Path(f"done{part}").touch()"""
    resumed(study, IMPORTS + lines)
    assert sorted(t for n, t in study.files().items() if n[:3] == "set") == ["1", "2"]


def test_a_claimed_file_that_was_left_open_is_written(study):
    lines = """for member in "012":
    try:
        file = open(member, "x")
    except FileExistsError:
        continue
    with file:
        text = sync(read("balance"))
        assert member != "1" or %s
        file.write(text)"""
    study.run(lines % False, status=1)
    study.run(lines % True)
    assert study.files() == BEFORE | dict.fromkeys("012", "0")
