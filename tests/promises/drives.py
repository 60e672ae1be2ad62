"""Real file systems that can lose power, each on a loop device whose image is kept in memory.

A cut uses the kernel's shutdown call, as file systems' own crash tests do: the page cache is
dropped unwritten, and the next mount replays the log. Use them inside a `PrivateNetwork`, whose
mount table goes when its last process does.
"""

import contextlib
import fcntl
import os
import struct
import subprocess
from pathlib import Path

_SHUT_DOWN = 0x8004587D  # EXT4_IOC_SHUTDOWN, and XFS_IOC_GOINGDOWN.
_KEEP_LOG, _DROP_LOG = 1, 2

#: How to make and mount each. By default ext4 would flush a file that is renamed over another.
FILE_SYSTEMS = {
    "ext4": ("mkfs.ext4 -q -m 0 -b 4096 -J size=16", "loop,discard,noauto_da_alloc"),
    "xfs": ("mkfs.xfs -q", "loop,discard,nouuid"),
}


def can_cut_power(scratch_file):
    probe = 'truncate -s 8M "$0" && mkfs.ext4 -q "$0" && mount -o loop "$0" /mnt'
    words = ["unshare", "--mount", "sh", "-c", probe, scratch_file]
    return subprocess.run(words, capture_output=True).returncode == 0


def _run(*words):
    subprocess.run(words, check=True)


class Drives:
    """Makes drives of one kind. Their images go in `folder`."""

    def __init__(self, folder, file_system):
        self._folder, self._file_system = Path(folder), file_system
        self._folder.mkdir(parents=True)
        _run("mount", "-t", "tmpfs", "images", self._folder)

    def mount(self, folder, size):
        return Drive(folder, self._folder / folder.name, size, *FILE_SYSTEMS[self._file_system])


class Drive:
    def __init__(self, folder, image, size, make, options):
        self._folder, self._image, self._options = folder, image, options
        folder.mkdir(parents=True, exist_ok=True)
        with open(image, "wb") as file:
            file.truncate(size)
        _run(*make.split(), image)
        self._mount()

    def cut_power(self, draw):
        """Lose what was not synced, but for a random part. Its writers must have been killed."""
        self._write_back(draw, share=draw.choice([0, 0, 0.1, 0.5]))
        descriptor = os.open(self._folder, os.O_RDONLY)
        try:
            # On any other file system, this call would stop the real machine's disk.
            loop = Path(f"/sys/dev/block/{_device_number(descriptor)}/loop/backing_file")
            assert Path(loop.read_text().strip()).name == self._image.name
            how = draw.choice([_KEEP_LOG, _DROP_LOG])
            fcntl.ioctl(descriptor, _SHUT_DOWN, struct.pack("I", how))
        finally:
            os.close(descriptor)
        # A stray reader may keep the old mount alive, so the new one gets its own image.
        copy = self._image.with_name(f"{self._image.name}.copy")
        _run("cp", "--sparse=always", self._image, copy)
        self.remove()
        copy.rename(self._image)
        self._mount()

    def remove(self):
        _run("umount", "--lazy", self._folder)
        self._image.unlink()

    def _mount(self):
        _run("mount", "-o", self._options, self._image, self._folder)

    def _write_back(self, draw, share):
        """The kernel may have written any files' data by now, in any order."""
        for path in sorted(self._folder.rglob("*")):
            if draw.random() < share and path.is_file() and not path.is_symlink():
                with contextlib.suppress(OSError), open(path, "rb") as file:
                    os.fdatasync(file.fileno())


def _device_number(descriptor):
    device = os.fstat(descriptor).st_dev
    return f"{os.major(device)}:{os.minor(device)}"
