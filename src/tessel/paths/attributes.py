"""The owners that tasks gave to their outputs, and the times that they gave to folders."""

from contextlib import suppress
from os import utime  # By name, because the one in `os` gets wrapped.
from stat import S_ISDIR

from tessel.paths.names import parents
from tessel.paths.placing import Layer
from tessel.trees import tree


def give_attributes(path: str, layers: list[Layer]) -> None:
    """The layers have just been put at `path`. Each outdates what is under it, and its folder."""
    for at, (place, content, *_) in enumerate(layers):
        if not any(stamp.owner or stamp.time_ns is not None for stamp in content.stamps.values()):
            continue
        later = {path + layer.place for layer in layers[at + 1 :]}
        changed = {each.rpartition("/")[0] for each in later}
        for name, mode, _ in content.items:
            stamp, target = content.stamps.get(name, tree.FRESH), path + place + name
            if later and not later.isdisjoint((target, *parents(target))):
                continue
            if stamp.owner:
                tree.set_owner(target, stamp.owner)
            if S_ISDIR(mode) and stamp.time_ns is not None and target not in changed:
                with suppress(OSError):  # Only its owner can.
                    utime(target, ns=(stamp.time_ns, stamp.time_ns))
