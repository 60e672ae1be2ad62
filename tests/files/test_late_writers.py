"""An output that a program of the task's is still writing is not taken."""

from tests.promises.snippets import run


def test_a_writer_in_a_session_of_its_own_is_awaited(cluster, tmp_path):
    body = """
        import subprocess

        @task
        def model(out: tessel.WriteFile):
            command = "(sleep 0.5; echo whole) &"
            with open(out, "w") as file:
                subprocess.run(["sh", "-c", command], stdout=file, start_new_session=True)

        model("out")
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.files["out"][1] == b"whole\n", str(outcome)


def test_a_writer_whose_input_was_never_closed_is_named(cluster, tmp_path):
    body = """
        import subprocess

        @task
        def model(out: tessel.WriteFile):
            with open(out, "w") as file:
                sorter = subprocess.Popen(["sort"], stdin=subprocess.PIPE, stdout=file, bufsize=0)
            sorter.stdin.write(b"rows")

        model("out")
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status == 1 and "sort, which it started, was still writing" in outcome.stderr


def test_a_thread_that_was_not_joined_is_awaited(cluster, tmp_path):
    body = """
        import threading
        from concurrent.futures import ThreadPoolExecutor

        def save(path):
            time.sleep(0.3)
            with open(path, "w") as file:
                file.write("whole")

        @task
        def by_thread(out: tessel.WriteFile):
            threading.Thread(target=save, args=[out]).start()

        @task
        def by_pool(out: tessel.WriteFile):
            ThreadPoolExecutor().submit(save, out)

        by_thread("a"), by_pool("b")
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert [outcome.files.get(name, "  ")[1] for name in "ab"] == [b"whole"] * 2, str(outcome)


def test_an_archive_that_a_library_still_holds_is_closed(cluster, tmp_path):
    body = """
        import bz2, gzip, lzma, weakref

        @task
        def save(out: tessel.WriteFile, opener):
            file = opener(out, "wt")
            weakref.finalize(gzip, file.close)
            file.write("rows")

        for opener in gzip.open, bz2.open, lzma.open:
            save("out", opener)
            tessel.barrier()
            print(opener("out", "rt").read())
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "rows\n" * 3, str(outcome)


def test_the_thread_of_joblibs_pool_is_no_writer(cluster, tmp_path):
    body = """
        import logging

        @task
        def member(log: tessel.WriteFile):
            from joblib import Parallel, delayed
            logging.basicConfig(filename=log, force=True)
            logging.warning("%s", Parallel(2)(delayed(abs)(-n) for n in range(3)))

        member("log")
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status == 0 and b"[0, 1, 2]" in outcome.files["log"][1], str(outcome)


def test_an_archive_is_closed_before_the_collector_can_close_its_file(cluster, tmp_path):
    body = """
        import gc, zipfile

        @task
        def save(out: tessel.WriteFile):
            held = [zipfile.ZipFile(out, "w")]
            held.append(held)
            held[0].writestr("rows", "whole")
            file = held[0].fp
            gc.collect()  # Having a name, the file now comes first in the list of objects.

        save("out.zip")
        print(zipfile.ZipFile(tessel.sync("out.zip")).read("rows"))
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "b'whole'\n", str(outcome)
