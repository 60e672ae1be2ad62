"""Writes that libc or the kernel makes, past the hook for `write`, may meet a full disk too."""

import shutil
import subprocess

import pytest

from tessel.core.dispatch import MAX_KILLS
from tests.promises.snippets import run
from tests.promises.test_limits import cramped  # noqa: F401
from tests.support.scripts import write_files

MODEL = """
#define _GNU_SOURCE
#include <aio.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
#define BY(way) if (!strcmp(words[1], way))
static char text[10001];
int main(int count, char **words) {
    int file = open(words[2], O_RDWR | O_CREAT, 0644);
    memset(text, 'x', 10000);
    BY("dprintf") dprintf(file, "%s", text);
    BY("freopen") if (freopen(words[2], "w", stdout)) {
        printf("%s", text);
        return !freopen("/dev/null", "w", stdout);
    }
    BY("exec") {
        FILE *stream = fdopen(file, "w");
        setvbuf(stream, NULL, _IONBF, 0);
        fputs(text, stream);
        execlp("true", "true", NULL);
    }
    BY("aio") {
        struct aiocb request = {.aio_fildes = file, .aio_buf = text, .aio_nbytes = 10000};
        for (aio_write(&request); aio_error(&request) == EINPROGRESS;) usleep(1000);
    }
    BY("splice") {
        int ends[2];
        if (!pipe(ends) && write(ends[1], text, 10000)) splice(ends[0], NULL, file, NULL, 10000, 0);
    }
    BY("syscall") {
        syscall(SYS_writev, file, &(struct iovec){text, 10000}, 1);
        _exit(0);
    }
    BY("mmap") if (!ftruncate(file, 10000))
        memcpy(mmap(0, 10000, PROT_WRITE, MAP_SHARED, file, 0), text, 10000);
    return 0;
}
"""
WAYS = "freopen", "exec", "aio", "mmap"
# The ballast is written by a process with no view, as a stranger's would be.
FILLED = """
    import subprocess
    from pathlib import Path

    FILL = "import ctypes; ctypes.CDLL('libc.so.6').system(b'cat /dev/zero > ballast 2>&-')"

    @task
    def simulate(way, out: tessel.WriteFile, folder):
        mark = Path(folder, way)
        drives = filter(os.path.ismount, Path(folder, "drives").iterdir())
        drives = [] if mark.exists() else [tessel.untracked(drive) for drive in drives]
        mark.touch()
        for drive in drives:
            subprocess.run([sys.executable, "-c", FILL], cwd=drive, check=True)
        status = subprocess.run(["./model", way, out]).returncode
        for drive in drives:
            os.remove(drive / "ballast")
        return status

    for way in sys.argv[2:]:
        status = tessel.sync(simulate(way, way, tessel.untracked(sys.argv[1])))
        print(way, status, os.path.getsize(way))
"""


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize(
    ("flags", "ways"),
    [
        (["-O0"], (*WAYS, "dprintf", "splice", "syscall")),
        (["-O2", "-D_FORTIFY_SOURCE=2", "-D_FILE_OFFSET_BITS=64"], ("dprintf", *WAYS[:3])),
    ],
    ids=["plain", "fortified"],
)
def test_a_program_that_met_a_full_disk_runs_again(cramped, tmp_path, flags, ways):  # noqa: F811
    write_files(work := tmp_path / "work", {"model.c": MODEL})
    subprocess.run(["cc", "-w", *flags, "model.c", "-o", "model", "-lrt"], cwd=work, check=True)
    outcome = run(cramped, work, FILLED, args=[tmp_path, *ways])
    assert outcome.stdout.splitlines() == [f"{way} 0 10000" for way in ways], str(outcome)


def test_a_mapped_output_that_finds_no_room_is_no_crash(cramped, tmp_path):  # noqa: F811
    body = f"""
        import resource

        @task
        def simulate(out: tessel.WriteFile, marks):
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            attempts = len(os.listdir(marks))
            os.mkdir(os.path.join(marks, str(attempts)))
            size = 60_000_000 if attempts < {MAX_KILLS} else 1000
            np.memmap(out, np.uint8, "w+", shape=size)[:] = 1

        simulate("out", tessel.untracked(sys.argv[1]))
        print(os.path.getsize("out"))
    """
    (marks := tmp_path / "marks").mkdir()
    outcome = run(cramped, tmp_path / "work", body, args=[marks])
    assert outcome.stdout == "1000\n", str(outcome)


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize("linking", [[], ["-static"]], ids=["dynamic", "static"])
def test_a_handled_bus_error_is_a_full_disk_too(cramped, tmp_path, linking):  # noqa: F811
    model = """
        #include <fcntl.h>
        #include <setjmp.h>
        #include <signal.h>
        #include <string.h>
        #include <sys/mman.h>
        #include <unistd.h>
        static sigjmp_buf before;
        static void give_up(int number) { siglongjmp(before, 1); }
        int main(int count, char **words) {
            int file = open("work", O_RDWR | O_CREAT, 0644), size = count > 1 ? 60000000 : 1000;
            ftruncate(file, size), signal(SIGBUS, give_up);
            if (sigsetjmp(before, 1))
                return ftruncate(file, 0), 1;
            return !memset(mmap(0, size, PROT_WRITE, MAP_SHARED, file, 0), 1, size);
        }
    """
    body = """
        import subprocess

        @task
        def simulate(marks):
            filling = [] if os.listdir(marks) else ["fill"]
            os.makedirs(os.path.join(marks, "tried"), exist_ok=True)
            return subprocess.run(["./model", *filling]).returncode

        print(tessel.sync(simulate(tessel.untracked(sys.argv[1]))))
    """
    write_files(work := tmp_path / "work", {"model.c": model})
    if subprocess.run(["cc", "-w", *linking, "model.c", "-o", "model"], cwd=work).returncode:
        pytest.skip("needs a static C library")
    (marks := tmp_path / "marks").mkdir()
    outcome = run(cramped, work, body, args=[marks])
    assert outcome.stdout == "0\n", str(outcome)


def test_a_mapping_past_a_files_end_is_still_the_programs_own_error(cluster, tmp_path):
    body = """
        import subprocess

        MODEL = '''if True:
            import mmap, resource, sys
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            with open(sys.argv[1], "w+b") as file:
                file.truncate(10)
                mapped = mmap.mmap(file.fileno(), 0)
                file.truncate(0)
                mapped[0] = 1
        '''

        @task
        def simulate(out: tessel.WriteFile):
            return subprocess.run([sys.executable, "-c", MODEL, out]).returncode

        print(tessel.sync(simulate("out")))
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "-7\n", str(outcome)


@pytest.mark.parametrize(
    "command",
    [
        'cd nosuch 2>&-; exec echo done > "$0" 2>&1',
        'exec > "$0" 2>&1; cd nosuch 2>&-; /bin/echo done; exit 0',
    ],
    ids=["exec", "exit"],
)
def test_a_streams_failure_on_another_file_is_no_full_disk(command, cluster, tmp_path):
    body = """
        import subprocess

        @task
        def simulate(out: tessel.WriteFile):
            subprocess.run(["bash", "-c", sys.argv[1], out])

        simulate("out")
        print(open("out").read(), end="")
    """
    outcome = run(cluster.runner, tmp_path, body, args=[command])
    assert outcome.stdout == "done\n", str(outcome)


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_a_program_that_maps_its_output_finds_no_handler_and_keeps_its_own_dprintf(
    cluster, tmp_path
):
    model = """
        #include <fcntl.h>
        #include <signal.h>
        #include <sys/mman.h>
        int dprintf(const char *text);
        int main(int count, char **words) {
            struct sigaction old;
            mmap(0, 10, PROT_WRITE, MAP_SHARED, open(words[1], O_RDWR | O_CREAT, 0644), 0);
            sigaction(SIGBUS, 0, &old);
            return old.sa_handler == SIG_DFL ? dprintf("debug") : 1;
        }
    """
    body = """
        import subprocess

        @task
        def simulate(out: tessel.WriteFile):
            return subprocess.run(["./model", out]).returncode

        print(tessel.sync(simulate("out")))
    """
    write_files(tmp_path, {"model.c": model, "own.c": "int dprintf(char *text) { return 7; }"})
    for command in "-shared -fPIC own.c -o own.so", "model.c ./own.so -o model":
        subprocess.run(["cc", "-w", *command.split()], cwd=tmp_path, check=True)
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "7\n", str(outcome)


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_a_static_program_that_met_a_full_disk_runs_again(cramped, tmp_path):  # noqa: F811
    model = """
        #include <fcntl.h>
        #include <unistd.h>
        static char text[60000000];
        int main(int count, char **words) {
            write(open("ballast", O_WRONLY | O_CREAT, 0644), text, count > 2 ? sizeof text : 0);
            write(open(words[1], O_WRONLY | O_CREAT, 0644), text, 10000);
            return truncate("ballast", 0) + unlink("ballast");
        }
    """
    body = """
        import subprocess

        @task
        def simulate(out: tessel.WriteFile, marks):
            filling = [] if os.listdir(marks) else ["fill"]
            os.makedirs(os.path.join(marks, "tried"), exist_ok=True)
            subprocess.run(["./model", out, *filling], check=True)

        simulate("out", tessel.untracked(sys.argv[1]))
        print(os.path.getsize("out"))
    """
    write_files(work := tmp_path / "work", {"model.c": model})
    if subprocess.run(["cc", "-w", "-static", "model.c", "-o", "model"], cwd=work).returncode:
        pytest.skip("needs a static C library")
    (marks := tmp_path / "marks").mkdir()
    outcome = run(cramped, work, body, args=[marks])
    assert outcome.stdout == "10000\n", str(outcome)


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize("cramped", ["4g"], indirect=True)
def test_a_roomy_disk_fills_for_a_moment_under_a_static_program(cramped, tmp_path):  # noqa: F811
    model = """
        #include <stdio.h>
        int main(void) {
            puts("ready"), fflush(stdout), getchar();
            for (int n = 0; n < 1000; n++) dprintf(2, "%9d\\n", n);
            puts("written"), fflush(stdout), getchar();
        }
    """
    body = """
        import subprocess
        from pathlib import Path

        FILL = "mount -o remount,size=40m $PWD && cat /dev/zero > ballast 2>&-"
        FREE = "rm ballast && mount -o remount,size=4g $PWD"
        AS_STRANGER = "import ctypes, sys; ctypes.CDLL('libc.so.6').system(sys.argv[1].encode())"

        @task
        def simulate(out: tessel.WriteFile, folder):
            mark = Path(folder, "tried")
            drives = filter(os.path.ismount, Path(folder, "drives").iterdir())
            drives = [] if mark.exists() else [tessel.untracked(drive) for drive in drives]
            mark.touch()
            with open(out, "w") as file:
                model = subprocess.Popen("./model", stdin=-1, stdout=-1, stderr=file, bufsize=0)
            for command in FILL, FREE:
                model.stdout.readline()
                for drive in drives:
                    subprocess.run([sys.executable, "-c", AS_STRANGER, command], cwd=drive)
                model.stdin.write(b"x")
            model.wait()
            return len(drives)

        print(tessel.sync(simulate("out", tessel.untracked(sys.argv[1]))), os.path.getsize("out"))
    """
    write_files(work := tmp_path / "work", {"model.c": model})
    if subprocess.run(["cc", "-w", "-static", "model.c", "-o", "model"], cwd=work).returncode:
        pytest.skip("needs a static C library")
    outcome = run(cramped, work, body, args=[tmp_path])
    assert outcome.stdout == "0 10000\n", str(outcome)  # It was not the attempt that filled it.
