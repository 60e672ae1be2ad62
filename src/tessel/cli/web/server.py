"""The web server. It surveys the cluster at its own pace, however many pages are open.

The token travels in the address's fragment, which browsers never send, and from there in a header.
With no cookie, no other site and no other port of this host can borrow it. The page itself holds
no data, so only it and its two files are served without the token.
"""

import asyncio
import contextlib
import hashlib
import hmac
import os
import re
import secrets
import signal
import socket
import ssl
import sys
import tempfile
import time
from collections.abc import Callable
from importlib.resources import files
from pathlib import Path

import msgspec
from aiohttp import web

from tessel.cli.web import metrics
from tessel.cli.web.view import History, View
from tessel.launch.network import is_loopback
from tessel.net.certificates import make_certificates
from tessel.net.cluster import LOOPBACK
from tessel.net.tls import CERTIFICATE, KEY
from tessel.system.errors import ClusterError

_SURVEY_SECONDS = 2.0
_MIN_TOKEN_CHARACTERS = 16
_FILES = {
    "/": ("index.html", "text/html"),
    "/page.js": ("page.js", "text/javascript"),
    "/page.css": ("page.css", "text/css"),
}
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
        " img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


def serve(
    look: Callable[[], View], title: str, host: str, port: int, token_file: Path | None
) -> None:
    """Print the page's address, and serve until Ctrl-C or SIGTERM."""
    dashboard = _Dashboard(look, title, _token(token_file))
    asyncio.run(dashboard.run(host, port, None if is_loopback(host) else _tls(host, token_file)))


class _Dashboard:
    def __init__(self, look: Callable[[], View], title: str, token: str) -> None:
        self._look, self._title, self._token = look, title, token
        self._view, self._history = View([], [], [], knows_jobs=False), History()
        self._trouble = ""

    async def run(self, host: str, port: int, tls: ssl.SSLContext | None) -> None:
        stop = asyncio.Event()
        for number in signal.SIGINT, signal.SIGTERM:
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        app = web.Application()
        app.add_routes([web.get(path, _static) for path in _FILES])
        app.add_routes([web.get("/state", self._state), web.get("/metrics", self._metrics)])
        runner = web.AppRunner(app, access_log=None)
        await runner.setup()
        try:
            await self._survey()
            await web.TCPSite(runner, host, port, ssl_context=tls).start()
            address = f"{f'[{host}]' if ':' in host else host}:{runner.addresses[0][1]}"
            address = f"{'https' if tls else 'http'}://{address}"
            print(f"Dashboard: {address}/#token={self._token}")
            print(f"Metrics:   {address}/metrics, with that as the bearer token", flush=True)
            while not stop.is_set():
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(stop.wait(), _SURVEY_SECONDS)
                await self._survey()
        finally:
            await runner.cleanup()

    async def _survey(self) -> None:
        try:
            self._view, self._trouble = await asyncio.to_thread(self._look), ""
        except (ClusterError, OSError) as error:
            self._trouble = str(error)
        else:
            self._history.add(self._view, time.time())

    async def _state(self, request: web.Request) -> web.Response:
        self._check_token(request)
        state = {
            "title": os.fsencode(self._title).decode(errors="replace"),
            "trouble": self._trouble,
            "view": self._view,
            "history": self._history.samples,
        }
        response = _respond(msgspec.json.encode(state), "application/json")
        response.enable_compression()
        return response

    async def _metrics(self, request: web.Request) -> web.Response:
        self._check_token(request)
        if self._trouble:
            raise web.HTTPServiceUnavailable(text=self._trouble, headers=_HEADERS)
        return _respond(metrics.render(self._view), "text/plain; version=0.0.4")

    def _check_token(self, request: web.Request) -> None:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if not hmac.compare_digest(given, f"Bearer {self._token}".encode()):
            raise web.HTTPUnauthorized(
                text="Send the token that `tessel dashboard` printed, as a bearer token.\n",
                headers={**_HEADERS, "WWW-Authenticate": "Bearer"},
            )


async def _static(request: web.Request) -> web.Response:
    name, kind = _FILES[request.path]
    return _respond(files("tessel.cli.web").joinpath("static", name).read_bytes(), kind)


def _respond(body: bytes, kind: str) -> web.Response:
    return web.Response(body=body, headers={**_HEADERS, "Content-Type": f"{kind}; charset=utf-8"})


def _tls(host: str, token_file: Path | None) -> ssl.SSLContext:
    """Off this machine, the token needs TLS. The certificate lasts as long as the token does."""
    with tempfile.TemporaryDirectory() as passing:
        folder = Path(f"{token_file}.tls" if token_file else passing)
        if not (folder / KEY).exists():
            make_certificates(folder, [host or LOOPBACK, socket.gethostname()])
        _read_secret(folder / KEY)
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(folder / CERTIFICATE, folder / KEY)
        digest = hashlib.sha256(ssl.PEM_cert_to_DER_cert((folder / CERTIFICATE).read_text()))
    print(f"tessel: the certificate's SHA-256 is {digest.hexdigest()}", file=sys.stderr)
    return context


def _read_secret(path: Path) -> str:
    with path.open(errors="replace") as file:
        status = os.fstat(file.fileno())
        if status.st_uid not in (0, os.geteuid()):
            raise ClusterError(
                f"{path} belongs to account {status.st_uid}; name a file of your own"
            )
        if status.st_mode & 0o026:  # A group may be let in on purpose, for Prometheus.
            raise ClusterError(
                f"other users can read or change {path}; remove it to get a new one, or run"
                f" `chmod go= {path}`"
            )
        return file.read()


def _token(file: Path | None) -> str:
    token = secrets.token_urlsafe(24)
    if file is None:
        return token
    with contextlib.suppress(FileExistsError):
        descriptor = os.open(file, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        with open(descriptor, "w") as new:
            new.write(token + "\n")
    token = _read_secret(file).strip()
    if not re.fullmatch(rf"[\w.~+/=-]{{{_MIN_TOKEN_CHARACTERS},}}", token, re.ASCII):
        raise ClusterError(
            f"{file} must hold one token of {_MIN_TOKEN_CHARACTERS} or more letters and digits;"
            " remove it to get a new one"
        )
    return token
