"""Planning a plain file command, such as `mv`, on pending paths. The task runs it as it is."""

import os
import shutil
from typing import Any

from tessel.paths import commands, hooks
from tessel.paths.commands import Command
from tessel.paths.operands import FILE, GONE
from tessel.paths.whereabouts import Place
from tessel.script.lifting.path_plans import UPDATE, Plan, Planner, Use
from tessel.script.lifting.path_table import ROWS
from tessel.trees.tree import READ, WRITE
from tessel.values.nodes import ATOMS

_OPTIONS = {"check", "shell", "stderr", "stdout"}


def plan_program(planner: Planner, starter: str, args: Any, kwargs: dict[str, Any]) -> Plan | None:
    is_shell = starter == "os:system" or bool(kwargs.get("shell"))
    if len(args) != 1 or type(args[0]) not in ((str,) if is_shell else (list, tuple)):
        return None
    if kwargs.keys() - _OPTIONS or any(type(each) not in ATOMS for each in kwargs.values()):
        return None
    if any(kwargs.get(stream, -1) not in (-1, -3) for stream in ("stderr", "stdout")):
        return None  # It is neither a pipe nor DEVNULL.
    with hooks.unwatched:
        found = commands.parse(args[0]) or []
    if len(found) != 1:
        return None
    (command,) = found
    paths = command.paths[command.program in ("chmod", "ln") :]
    places = [place for place in map(planner.find, paths) if place]
    if len(places) < len(paths) or not any(p.is_covered or p.has_inside for p in places):
        return None
    if (plan := _plan(planner, command, places)) is None or not plan.uses:
        return plan
    is_checked = starter.endswith("check_call") or kwargs.get("check")
    is_sure = (command.program == "rm" and {"r", "f"} <= set(command.options)) or (
        command.program == "mkdir" and "p" in command.options
    )
    if is_checked or is_sure:
        return Plan(plan.uses)
    return Plan([use._replace(mode=use.mode | READ, leaves=0) for use in plan.uses])


def _plan(planner: Planner, command: Command, places: list[Place]) -> Plan | None:
    program, options, paths = command
    if program in ("cp", "mv"):
        if len(places) != 2 or paths[0].endswith(("/", "/.")):
            return None
        source, target = places
        function: Any = shutil.move if program == "mv" else shutil.copy
        if program == "cp" and set(options) & set("aRr") and source.kind != FILE:
            if target.known != GONE or source.is_linked:
                return None
            plan = planner.transfer(ROWS[id(function)], source, target, paths[1])
            return plan and Plan([plan.uses[0], Use(target, UPDATE)])
        plan = planner.transfer(ROWS[id(function)], source, target, paths[1])
        if plan and program == "cp" and (written := plan.uses[1]).mode == WRITE:
            plan.uses[1] = written._replace(mode=UPDATE)  # An old file keeps its permissions.
        return plan
    if len(places) != 1:
        return None
    if program == "rm" and places[0].known == GONE:
        return Plan([]) if "f" in options and places[0].is_covered else None
    if program == "ln":
        plan = planner.change(ROWS[id(os.symlink)], places[0], paths[0], {})
        # Only a path that is known to be free is sure to become the link, and not to get one in it.
        return plan and Plan(
            [u if u.place.known == GONE else u._replace(leaves=0) for u in plan.uses]
        )
    function = {"chmod": os.chmod, "mkdir": os.mkdir}.get(program, os.remove)
    return planner.change(ROWS[id(function)], places[0], None, {"parents": "p" in options})
