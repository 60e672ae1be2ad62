"""A write that the node's disk refuses voids the attempt, whoever swallows the error."""

import pytest

from tests.promises.snippets import run
from tests.promises.test_limits import cramped  # noqa: F401

WRITERS = """
    import contextlib, ctypes, subprocess
    from pathlib import Path
    from tessel import WriteFile

    def caught(path, size):
        with contextlib.suppress(OSError):
            Path(path).write_bytes(bytes(size))

    def cut_short(path, size):
        with open(path, "wb", buffering=0) as file:
            file.write(bytes(size))

    def reserved(path, size):
        with open(path, "wb") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, size)

    def left_open(path, size):
        libc = ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        stream = ctypes.c_void_p(libc.fopen(os.fsencode(path), b"w"))
        libc.fwrite(bytes(size), 1, size, stream)
        return lambda: libc.fclose(stream)

    def closed(path, size):
        left_open(path, size)()

    def program(path, size):
        subprocess.run(["sh", "-c", f'head -c {size} /dev/zero > "$0" 2> /dev/null', path])

    def failing_program(path, size):
        command = f'head -c {size} /dev/zero > "$0" 2> /dev/null || {{ rm "$0"; exit 1; }}'
        subprocess.run(["sh", "-c", command, path], check=True)

    @task
    def write(writer, out: WriteFile, marks):
        mark = Path(marks, writer.__name__)
        is_first = not mark.exists()
        mark.touch()
        writer(out, 60_000_000 if is_first else 1000)
        if is_first:
            os.truncate(out, 10)  # There is room again by the task's end.

    marks = tessel.untracked(sys.argv[1])
    for writer in caught, cut_short, reserved, left_open, closed, program, failing_program:
        write(writer, "out", marks)
        print(writer.__name__, os.path.getsize("out"))
"""


def test_a_task_that_met_a_full_disk_runs_again(cramped, tmp_path):  # noqa: F811
    (marks := tmp_path / "marks").mkdir()
    outcome = run(cramped, tmp_path / "work", WRITERS, args=[marks])
    assert outcome.stdout.split()[1::2] == ["1000"] * 7, str(outcome)


@pytest.mark.parametrize(
    "deed", ["open('/dev/full', 'wb', 0).write(b'x')", "raise OSError(28, 'No space left')"]
)
def test_another_disks_error_is_the_tasks_own(cluster, tmp_path, deed):
    body = f"""
        @task
        def export(receipt: tessel.WriteFile):
            {deed}

        try:
            export("receipt")
        except OSError as error:
            print(error.errno)
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "28\n", str(outcome)


def test_reading_a_stream_that_is_only_written_is_no_full_disk(cluster, tmp_path):
    body = """
        import ctypes

        @task
        def add_row(out: tessel.WriteFile):
            libc = ctypes.CDLL(None)
            libc.fopen.restype = ctypes.c_void_p
            fgetc, fputs, fclose = libc.fgetc, libc.fputs, libc.fclose
            stream = ctypes.c_void_p(libc.fopen(os.fsencode(out), b"a"))
            fgetc(stream), fputs(b"row", stream), fclose(stream)

        add_row("table")
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.files["table"][1] == b"row", str(outcome)
