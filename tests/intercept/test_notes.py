"""What the observer notes besides the job's changes."""

import os
import shutil
import socket

import pytest

from tessel.intercept.observer import changed_by_others

APPEND = "print('row', file=open('file', 'a'))"
REPLACE = "Path('draft').write_text('other'); os.replace('draft', 'file')"


@pytest.mark.parametrize(
    ("theirs", "kind"),
    [
        ("pass", ""),
        (APPEND, "t"),
        ("Path('file').write_text('edited, and longer than it was')", "f"),
        ("Path('file').write_text('')", "f"),
        (REPLACE, "f"),
        ("os.remove('file')", "f"),
    ],
)
def test_a_strangers_change_between_two_of_the_jobs(observed, theirs, kind):
    (observed / "file").write_text("old\n")
    observed.run(f"{APPEND}\nwith paused(): {theirs}\n{APPEND}")
    assert "".join(each.kind for each in observed.records("tf")) == kind
    assert [(each.a, each.b) for each in observed.records("t")] == [(8, 12)] * (kind == "t")


def test_a_strangers_change_after_the_jobs_last(observed):
    observed.run("for name in 'abc': Path(name).write_text('job')")
    (observed / "a").write_text("other"), (observed / "b").unlink()
    paths = [str(observed / name) for name in "abc"]
    assert changed_by_others(str(observed.folder), paths) == paths[:2]


def test_the_jobs_own_programs_and_threads_are_no_strangers(observed, build):
    (observed / "file").write_text("old\n")
    observed.run(f"""
        import concurrent.futures, mmap
        def append(_): {APPEND}
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            list(pool.map(append, range(200)))
        for command in "echo >> file", "bash -c 'echo >> file'", "sed -i 1d file", "touch file":
            os.system(command), append(0)
        mmap.mmap(os.open("file", os.O_RDWR), 0)[0] = 1
        append(0)
    """)
    assert not observed.records("tf")


def test_paused_threads_and_their_children_stay_out(observed):
    output = observed.run("""
        import threading
        with paused():
            os.system("touch program; env")
            if not os.fork():
                assert not observer.is_observed()
                os._exit(0)
            assert not os.wait()[1]
            (thread := threading.Thread(target=os.mknod, args=["thread"])).start(), thread.join()
        os.system("env")
    """)
    assert observed.noted("n") == [("n", "thread")]
    assert "LD_PRELOAD" not in output and "TESSEL_UNDO_LOG" not in output


def test_misses_and_reads_of_old_files(observed):
    (observed / "input").write_text("old")
    observed.run("""
        os.path.exists("marker"), os.path.exists("no/folder"), os.stat("input"), open("input")
        print(file=open("new", "a+"), flush=True), open("new"), os.system("test -e other")
    """)
    looks = [(os.path.relpath(e.path, observed.work), chr(e.a)) for e in observed.records("l")]
    wanted = [("marker", "a"), ("no", "a"), ("input", "r"), ("new", "w"), ("other", "a")]
    assert [look for look in looks if not look[0].startswith(".")] == wanted


def test_only_connections_to_others_are_noted(observed):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        observed.run(f"""
            import socket
            own = socket.create_server(("127.0.0.1", 0))
            socket.create_connection(own.getsockname())
            socket.socket(type=socket.SOCK_DGRAM).connect(own.getsockname())
            os.system("bash -c ': < /dev/tcp/127.0.0.1/{port}'")
        """)
    (record,) = observed.records("c")
    assert (record.path, record.a, os.path.basename(record.other)) == (
        f"127.0.0.1:{port}",
        1,
        "bash",
    )


def test_each_program_is_named_once(observed):
    (
        (observed / "srun").write_text("#!/bin/sh\ncat /proc/$$/comm\n"),
        (observed / "srun").chmod(0o755),
    )
    assert observed.run("os.system('./srun; ./srun')") == "srun\nsrun\n"
    assert observed.noted("xu").count(("x", "srun")) == 1 and not observed.noted("u")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_a_program_with_other_rights_is_unseen(observed):
    shutil.copy("/bin/true", program := observed / "privileged")
    os.chown(program, 65534, 65534), program.chmod(0o4755)
    observed.run("subprocess.run(['./privileged'], check=True)")
    assert observed.noted("u") == [("u", "privileged")]


def test_a_program_that_cannot_be_traced_is_unseen(observed, build):
    shutil.copy(build("changes.c", "-static"), observed / "apptainer")
    observed.run("subprocess.run(['./apptainer'])")
    assert observed.noted("u") == [("u", "apptainer")]


def test_an_inner_job_is_unseen(observed):
    observed.run("""
        inner = f"from tessel.intercept import observer; observer.attach('{RUN}/../run-1')"
        subprocess.run([sys.executable, "-c", inner], check=True)
    """)
    assert len(observed.noted("u")) == 1


def test_no_program_lists_a_store(observed, build):
    lister = build("names.c", "-static")
    assert (
        observed.run(
            f"print(*os.listdir('..')); sys.stdout.flush(); os.system('ls -A ..; {lister} ..')"
        ).split()
        == ["work"] * 3
    )
