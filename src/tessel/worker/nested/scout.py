"""The fork that goes on through a task without its calls' results, to find the later calls.

It can only compute: see `tessel_fork_to_compute` in `intercept/jail_fork.c`. Nothing that it says
has to be true. A thread of the worker passes its offers on, while the task goes on too.
"""

import _signal  # type: ignore[import-not-found]  # The functions in `signal` are wrapped.
import ctypes
import dis
import os
import socket
import sys
import threading
from typing import Any, NoReturn

from tessel.intercept.preload import loaded
from tessel.protocol.framing import Channel, ProtocolError
from tessel.protocol.nested import Offer, Withdraw
from tessel.worker.nested.line import Line

_MOST_CALLS, _MOST_BYTES = 4096, 512 * 2**20  # That one scout offers.
_MOST_PASSED = 10**5  # Calls that it goes past.
_EAGER_SECONDS = 0.1  # Of the processor's. It then runs only where nothing else would.
_UNPACK = dis.opmap["UNPACK_SEQUENCE"]
_library = ctypes.PyDLL(None, handle=loaded()._handle)  # A fork needs the interpreter's lock.


class Pending:
    """Stands for a result that a scout lacks, and for whatever is computed from one."""

    __slots__ = ()
    __array_ufunc__ = None  # So an array leaves its operators to this.

    def _absorb(self, *args: Any, **kwargs: Any) -> "Pending":
        return self

    def __getattr__(self, name: str) -> "Pending":
        return leave() if name.startswith("__array") else self

    def __bool__(self) -> bool:
        return False

    def __float__(self) -> float:
        return float("nan")  # No call with a NaN is offered.

    def __format__(self, spec: str) -> str:
        return ""

    def __iter__(self) -> Any:
        caller = sys._getframe(1)
        step, count = caller.f_code.co_code[caller.f_lasti : caller.f_lasti + 2]
        return iter([self] * count) if step == _UNPACK else leave()

    __call__ = __getitem__ = __neg__ = __pos__ = __abs__ = __invert__ = __round__ = _absorb
    __lt__ = __le__ = __gt__ = __ge__ = _absorb


for _name in "add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "matmul", "and", "or", "xor":
    setattr(Pending, f"__{_name}__", Pending._absorb)
    setattr(Pending, f"__r{_name}__", Pending._absorb)


def leave() -> NoReturn:
    """End this scout. No handler of the task's may catch that."""
    _library._exit(0)
    raise AssertionError


class Scout:
    """Both processes have one. `is_inside` says which this is."""

    def __init__(self, line: Line) -> None:
        """Raises OSError."""
        self.offers = 0  #: New ones.
        self.has_passed_calls = False  #: For lack of results.
        self.answered = line.answered  #: How many answers it knows.
        ours, theirs = socket.socketpair()
        with theirs:
            self._pid = _library.tessel_fork_to_compute(theirs.fileno())
            self.is_inside = self._pid == 0
            sock = socket.socket(fileno=theirs.detach()) if self.is_inside else ours
        self._channel, self._passed = Channel(sock, Offer | Withdraw), 0
        self._relay = threading.Thread(
            target=self._pass_on, args=[line], name="tessel", daemon=True
        )
        if self.is_inside:
            _signal.signal(_signal.SIGPROF, lambda *_: os.nice(19))
            _signal.setitimer(_signal.ITIMER_PROF, _EAGER_SECONDS)
            return
        try:
            if self._pid < 0:
                raise OSError("no scout could be forked")
            self._relay.start()
        except (OSError, RuntimeError) as error:
            self.close()
            raise OSError(error) from None

    @property
    def has_ended(self) -> bool:
        return not self._relay.is_alive()

    def offer(self, offer: Offer) -> None:
        self._channel.send(offer)

    def pass_call(self, *, lacks_results: bool) -> None:
        if lacks_results and not self.has_passed_calls:
            self.has_passed_calls = True
            self._channel.send(Withdraw([]))
        self._passed += 1
        if self._passed > _MOST_PASSED:
            leave()

    def close(self) -> None:
        if self._pid > 0:
            _library.tessel_end_fork(self._pid)
        if self._relay.ident:
            self._relay.join()
        self._channel.socket.close()

    def _pass_on(self, line: Line) -> None:
        limit = line.sent_bytes + _MOST_BYTES
        try:
            for message in self._channel:
                if isinstance(message, Withdraw):
                    self.has_passed_calls = True
                    continue
                self.offers += line.offer(message)
                if len(line.offered) >= _MOST_CALLS or line.sent_bytes > limit:
                    self._channel.socket.shutdown(socket.SHUT_RDWR)
                    return
        except (OSError, ProtocolError):
            return
