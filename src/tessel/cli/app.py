"""The list of commands. Only the chosen one is imported, since `run` must start quickly."""

import argparse
import importlib
import sys
from collections.abc import Callable
from typing import Any, NoReturn

from tessel.cli.options import Command

_GROUPS = {
    "Jobs": {"run": "run", **dict.fromkeys(("jobs", "logs", "cancel", "discard"), "job_commands")},
    "Watching": {
        "why": "why",
        "follow": "peeking",
        "fetch": "peeking",
        "dashboard": "dashboard",
        "graph": "graph",
    },
    "Looking back": {name: name for name in ("failed", "cost", "how")},
    "Clusters": dict.fromkeys(("up", "status", "down", "drain", "recover"), "cluster_commands"),
    "Sharing": dict.fromkeys(("admit", "revoke", "accounts"), "account_commands"),
    "For other launchers": dict.fromkeys(("init", "head", "node"), "member_commands"),
}
_MODULES = {name: module for group in _GROUPS.values() for name, module in group.items()}


def parse(words: list[str]) -> tuple[Callable[..., None], dict[str, Any]]:
    """Return the function that a command line asks for, and its arguments."""
    if not words or words[0] not in _MODULES:
        _answer_without_command(words[0] if words else "--help")
    command = _load(words[0])
    parser = argparse.ArgumentParser(
        f"tessel {words[0]}", command.usage, command.function.__doc__, allow_abbrev=False
    )
    for names, settings in command.options:
        parser.add_argument(*names, **settings)
    return command.function, vars(parser.parse_args(command.respell(words[1:])))


def _load(name: str) -> Command:
    command: Command = getattr(importlib.import_module(f"tessel.cli.{_MODULES[name]}"), name)
    return command


def _answer_without_command(word: str) -> NoReturn:
    if word in ("-h", "--help", "help"):
        _print_help()
    elif word == "--version":
        from importlib.metadata import version

        print(f"tessel {version('tessel')}")
    else:
        from difflib import get_close_matches

        near = [f"run {word}"] if word.endswith(".py") else get_close_matches(word, _MODULES, 1)
        advice = f"did you mean `tessel {near[0]}`?" if near else "see `tessel --help`"
        print(f"tessel: there is no command {word!r}; {advice}", file=sys.stderr)
        sys.exit(2)
    sys.exit(0)


def _print_help() -> None:
    print("usage: tessel COMMAND [OPTIONS]\n")
    print("Run a sequential Python script across a cluster, with the line-by-line result.")
    for heading, names in _GROUPS.items():
        print(f"\n{heading}:")
        for name in names:
            summary = (_load(name).function.__doc__ or "").partition("\n")[0]
            print(f"  {name:<11}{summary}")
    print(
        "\n`tessel COMMAND --help` lists a command's options. `tessel --version` names the release."
    )
