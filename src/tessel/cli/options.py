"""How a command declares its options, and the options that several commands share."""

import os
from argparse import REMAINDER, Action, ArgumentParser, ArgumentTypeError, BooleanOptionalAction
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from tessel.protocol.sizes import MAX_SLOTS, parse_size

Option = tuple[tuple[str, ...], dict[str, Any]]  #: The arguments of `add_argument`.


class Command(NamedTuple):
    function: Callable[..., None]  #: Its docstring is the help.
    options: tuple[Option, ...]
    usage: str | None
    respell: Callable[[list[str]], list[str]] = list  #: For what `argparse` cannot tell apart.


def command(
    *options: Option, usage: str | None = None, respell: Callable[[list[str]], list[str]] = list
) -> Callable[[Callable[..., None]], Command]:
    return lambda function: Command(function, options, usage, respell)


def option(*names: str, **settings: Any) -> Option:
    return names, settings


def flag(name: str, meaning: str) -> Option:
    return option(name, action="store_true", help=meaning)


def size(name: str, meaning: str) -> Option:
    return option(name, type=_size, metavar="SIZE", help=meaning)


def number(*names: str, among: range, **settings: Any) -> Option:
    def convert(text: str) -> int:
        if not text.strip().isdecimal() or int(text) not in among:
            raise ArgumentTypeError(f"{text!r} is not a number from {among[0]} to {among[-1]}")
        return int(text)

    return option(*names, type=convert, **{"metavar": "N", **settings})


def cluster(default: str = "") -> Option:
    """`default` says what stands in for a cluster. With none, one must be named."""
    named = os.environ.get("TESSEL_CLUSTER") or None
    return option(
        "--cluster",
        dest="directory",
        type=Path,
        metavar="DIR",
        default=named,
        required=not (default or named),
        help="the cluster's directory, or your credential for it"
        f" (default: $TESSEL_CLUSTER{default and ', or '}{default})",
    )


def _size(text: str) -> int:
    try:
        parsed = parse_size(text)
    except ValueError as error:
        raise ArgumentTypeError(str(error)) from None
    if parsed < 1000:
        raise ArgumentTypeError(f"{text!r} is {parsed} bytes; write a size such as '64MB' or '8GB'")
    return parsed


def _existing_file(text: str) -> str:
    if not os.path.isfile(text):
        raise ArgumentTypeError(f"there is no file {text}")
    return os.path.realpath(text)


def _urls(text: str) -> list[str]:
    urls = [url.rstrip("/") for url in text.replace(",", " ").split()]
    for url in urls or [text]:
        if not url.lower().startswith(("http://", "https://")):
            raise ArgumentTypeError(f"{url!r} is not a URL such as https://etcd1:2379")
    return urls


class _ScriptAction(Action):
    def __call__(self, parser: ArgumentParser, given: Any, words: Any, _: Any = None) -> None:
        words = words[1:] if words[:1] == ["--"] else words
        if not words:
            parser.error("name the script to run")
        if not os.path.exists(words[0]):
            parser.error(f"there is no script {words[0]}")
        setattr(given, self.dest, words)


SCRIPT_USAGE = "%(prog)s [OPTIONS] SCRIPT [ARGUMENTS...]"
SCRIPT = option(
    "script",
    nargs=REMAINDER,
    action=_ScriptAction,
    metavar="SCRIPT",
    help="the script; all that follows is for the script, so put Tessel's options first",
)
CLUSTER = cluster()
CLUSTER_OR_EMBEDDED = cluster("your embedded jobs")
JSON = flag("--json", "print JSON")
NODE_SIZES = (
    number("--slots", among=range(1, MAX_SLOTS + 1), help="a node's cores (default: its share)"),
    size("--memory", "a node's memory for tasks (default: its share)"),
    size("--store-size", "the most that a node stores (default: the disk)"),
    option(
        "--local",
        type=lambda text: "none" if text.lower() == "none" else str(Path(text).absolute()),
        metavar="DIR",
        help="a disk of each machine for first copies and running tasks' files, if the data is on"
        " a shared file system; or `none` (default: under Slurm, the temporary folder)",
    ),
)
#: What is fixed when a cluster is made.
FOUNDATION = (
    option(
        "--data",
        type=lambda text: str(Path(text).absolute()),
        metavar="DIR",
        help="the folder, on each machine, for the members' data",
    ),
    option(
        "--tls",
        action=BooleanOptionalAction,
        help="mutual TLS (default: on, but for `up` on this machine)",
    ),
    option(
        "--etcd",
        action="extend",
        type=_urls,
        metavar="URL",
        help="use a site's own etcd; repeat, or use commas",
    ),
    option("--etcd-ca", type=_existing_file, metavar="FILE", help="that etcd's authority"),
    option("--etcd-cert", type=_existing_file, metavar="FILE", help="a client certificate for it"),
    option("--etcd-key", type=_existing_file, metavar="FILE", help="that certificate's key"),
    option("--etcd-login", type=_existing_file, metavar="FILE", help="holds USER:PASSWORD for it"),
)
