"""The times of what the disk holds at a path, for the calls that read it or what comes of it."""

import marshal
from collections.abc import Container

import xxhash

from tessel.paths.dates import Dates
from tessel.protocol.work import ALL_PASSING
from tessel.values.times import Times


class DiskTimes:
    def __init__(
        self, path: str, by_name: dict[str, int], folders: Container[str], lags: dict[str, int]
    ) -> None:
        self._path, self._by_name, self._folders, self._lags = path, by_name, folders, lags
        self._texts: dict[tuple[str, bool, bool], bytes] = {}

    def text(self, path: str, dates: Dates, *, is_on_disk: bool, is_compared: bool) -> bytes:
        """Return what a description says of those at and under a path: `protocol.work.TIMES`."""
        if (part := path[len(self._path) :]) not in self._by_name:
            return b""
        if (key := (part, is_on_disk, is_compared)) not in self._texts:
            names = self._by_name if part in self._folders else [part]
            inside = (name for name in names if f"{name}/".startswith(part + "/"))
            times = {name[len(part) :]: self._by_name[name] for name in inside}
            walked = sorted(times, key=lambda name: (name.count("/"), name.split("/")))
            files = [times[name] for name in walked if part + name not in self._folders]
            new = dates.versions_at(self._path, set(files))
            old = [0 if when in new else when for when in files]
            digests = _digest(files) + (_digest(old) if is_compared else ALL_PASSING)
            pairs = [(new[when], when) for when in sorted(new)]
            anchors = sorted({*dict(pairs).items(), *dict(reversed(pairs)).items()})
            lags = {name: lag for name in times if (lag := self._lags.get(part + name))}
            self._texts[key] = b"%s:%s" % (
                digests,
                Times(times, anchors, is_on_disk, lags).encode(),
            )
        return self._texts[key]


def _digest(times: list[int]) -> bytes:
    return xxhash.xxh32_hexdigest(marshal.dumps(times, 2)).encode()
