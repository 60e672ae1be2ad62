"""The script's side: all that listens to what tasks do to their processes."""

import atexit
import functools
import traceback
from contextlib import suppress
from typing import Any

from tessel.ambient import loggers, signals
from tessel.ambient.generators import GENERATORS, untouched
from tessel.client.link import JobStopped, Link
from tessel.script.ambient.figures import Figures, Numbering, Submit
from tessel.script.ambient.fills import Fills
from tessel.script.ambient.foresight import foresee
from tessel.script.ambient.homebound import Homebound
from tessel.script.ambient.installed import draws
from tessel.script.ambient.installed.turns import Turns
from tessel.script.ambient.leftovers import Leftovers
from tessel.script.ambient.loggers import Loggers
from tessel.script.ambient.uses import Uses
from tessel.script.printing.logs import Logs
from tessel.script.printing.output import Output
from tessel.script.residue.heir import Heir
from tessel.usercode.modes import Mode, Shape
from tessel.usercode.sites import Site, Sites
from tessel.values import codec
from tessel.values.errors import Unfit, met


class Follower:
    def __init__(self, output: Output, sites: Sites, heir: Heir, link: Link) -> None:
        self._output, self._sites, self._heir = output, sites, heir
        self._numbering = Numbering(output, Figures(output), lambda: link.next_ticket)
        Fills(output, heir.objects)
        Logs(output)
        Loggers(output)
        self.leftovers = Leftovers(link, output, sites)
        self._turns = Turns(output, self.leftovers.keep_home)
        self._exit_handlers: list[bytes] = []
        output.notices["at exit"] = self._exit_handlers.append
        self._uses = uses = Uses(output)
        self._may_seed = self._is_doubtful = False
        self._draw = functools.cache(lambda place: functools.partial(uses.saw, place, ""))

    def meet(self, site: Site, function: Any, shape: Shape) -> Homebound:
        """Prepare for a site's calls of a function. Return what to ask before each."""
        sight = foresee(function, site.file, site.line)
        if sight.seeds:
            self._output.watch_prints()
            self._may_seed = True
        signals.expect(sight.called)
        if sight.exits:  # Ahead of the handlers that the script has registered so far.
            atexit.register(self._exit_in_turn)
        paths = (use for use in shape.paths if use.mode not in (Mode.READ_FILE, Mode.READ_DIR))
        has_writes = bool(shape.objects or list(paths))
        site.writes |= has_writes
        return Homebound(site, sight, self._heir, has_writes=has_writes)

    def way(self, submit: Submit, site: Site) -> Submit:
        """Return the function that submits a site's calls with the state that they go on from."""
        sight = foresee(site.function, site.file, site.line)
        submit = self.leftovers.way(submit, site, sight)
        return self._numbering.way(submit, site, sight.words, sight.counts_figures)

    def run_exit_handlers(self) -> None:
        """Do as Python would at the script's end, with those that tasks have registered."""
        while self._exit_handlers:
            function, args, kwargs = codec.decode(self._exit_handlers.pop())[0]
            try:
                function(*args, **kwargs)
            except Exception:
                traceback.print_exc()

    def _exit_in_turn(self) -> None:
        with suppress(JobStopped):  # The run's end reports that.
            self._output.drain()
            self.run_exit_handlers()

    def look(self) -> None:
        """Tell what the script has done to the global generators since the last look."""
        for generator in GENERATORS:
            if generator.drew_first or (generator.moved() and not generator.reseeded):
                self._output.again_in_turn(self._draw(generator.place))
                self._is_doubtful |= self._may_seed or self._uses.has_task_set(generator.place)
            if generator.reseeded:
                self._output.tell("set", generator.place, "")
            generator.mark()
        self._turns.look()
        loggers.tell()

    def take_doubt(self) -> bool:
        """Whether the script has drawn after a task that may seed, since this was last asked."""
        is_doubtful, self._is_doubtful = self._is_doubtful, False
        return is_doubtful

    def before_print(self) -> None:
        """Put the script's draws before what it prints of them."""
        if self.leftovers.look() or draws.stale:
            draws.look()
            self.check()
        if not untouched():
            self._output.before_call()
            self.look()

    def check(self, newest: int = 0) -> None:
        """Raise if the script and its tasks have parted ways. It has synced up to `newest`."""
        self._heir.after_sync()
        self.leftovers.look()
        if self.leftovers.deferred or draws.stale:
            self.leftovers.after_sync(newest)
        if self._output.objection is not None:
            with self._output.lock:  # A task's later events may withdraw an objection.
                objection = self._output.objection
            if objection is not None:
                error, site = objection[0], self._sites.by_number[objection[1]]
                error.__notes__ = [f"The task {site.name} was called here:\n{site}"]
                self.leftovers.keep_notes()
                if isinstance(error, Unfit):
                    error.sites = error.sites or (site.number,)
                    raise met(error)
                raise error
