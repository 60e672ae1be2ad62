"""The notice that results were kept though a library's cache may differ; see `installed.fills`."""

from tessel.client.link import Link

_NOTE = "uncompared cache of "
_modules: set[str] = set()  # Those of this job that its ledger has been told of.


def begin() -> None:
    _modules.clear()


def note(link: Link, modules: set[str]) -> None:
    """A later run may no longer fill these modules' caches, and must know of them all the same."""
    for module in sorted(modules - _modules):
        link.note(_NOTE + module, b"1")
        _modules.add(module)


def tell(link: Link) -> None:
    """The run has skipped calls."""
    earlier = {key.removeprefix(_NOTE) for key in link.ready().notes if key.startswith(_NOTE)}
    if modules := ", ".join(sorted(earlier | _modules)):
        link.on_notice(
            f"results were kept without comparing the caches of {modules}. If the script now fills"
            " those in another way, and a task's result depends on that, run with --fresh"
        )
