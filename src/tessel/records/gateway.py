"""etcd's JSON gateway. Bytes travel as base64, 64-bit numbers as text, and zeros not at all."""

import re
import ssl
from typing import Any

import aiohttp
import msgspec

from tessel.protocol.wording import TO_MEND
from tessel.records.store import StoreUnavailable

REQUEST_SECONDS = 10.0
_STALE_TOKEN = "invalid auth token", "revision of auth store is old"
AT_QUOTA = "database space exceeded"
_METRIC = re.compile(rb"^(\w+) (\d[\d.]*(?:e[+-]\d+)?)$", re.MULTILINE)
_ADVICE = {
    AT_QUOTA: "have its administrator make room, and then run `etcdctl alarm disarm`",
    "404 page not found": "turn its JSON gateway on, with `enable-grpc-gateway: true`",
    "CommonName": "use a client certificate with no CommonName, and --etcd-login",
    "user name is empty": "make the cluster with --etcd-login",
    "authentication failed": "correct the file that --etcd-login names, and restart the heads",
    "permission denied": "give its user the keys under `tessel/`",
    "CERTIFICATE_VERIFY_FAILED": "give its authority, and a name that its certificate has",
}


class _Ticket(msgspec.Struct):
    token: str


class Gateway:
    """Talks to the first of some members, and moves on to the next whenever a call fails."""

    def __init__(
        self, urls: list[str], tls: ssl.SSLContext, login: dict[str, str] | None = None
    ) -> None:
        self._urls, self._login = list(urls), login
        self._token = ""
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls))

    async def call(
        self, method: str, request: Any, reply: Any = dict, seconds: float = REQUEST_SECONDS
    ) -> Any:
        """Call a method such as "kv/txn", and decode its reply as the type `reply`."""
        if self._login is None:
            return await self._post(method, request, reply, seconds)
        if self._token:
            try:
                return await self._post(method, request, reply, seconds, self._token)
            except StoreUnavailable as error:
                self._token = ""  # An etcd that has been restored stalls on one from before.
                # Only a call that was refused for its token is sure to have done nothing.
                if not any(words in str(error) for words in _STALE_TOKEN):
                    raise
        self._token = (await self._post("auth/authenticate", self._login, _Ticket, seconds)).token
        return await self._post(method, request, reply, seconds, self._token)

    async def _post(
        self, method: str, request: Any, reply: Any, seconds: float, token: str = ""
    ) -> Any:
        url = self._urls[0]
        # A member that is cut off from its leader then refuses at once, rather than hang.
        headers = {"Grpc-Metadata-hasleader": "true"} | ({"Authorization": token} if token else {})
        try:
            async with self._session.post(
                f"{url}/v3/{method}",
                data=msgspec.json.encode(request),
                timeout=aiohttp.ClientTimeout(seconds),
                headers=headers,
            ) as response:
                body = await response.read()
            if response.ok:
                return msgspec.json.decode(body, type=reply, strict=False)
            problem = body.decode(errors="replace").strip()[:200]
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            problem = str(error) or "no answer"
        problem += "".join(TO_MEND + fix for words, fix in _ADVICE.items() if words in problem)
        if url == self._urls[0]:
            self._urls.append(self._urls.pop(0))
        raise StoreUnavailable(f"etcd at {url}: {problem}")

    async def metrics(self) -> dict[str, float]:
        """Return those with no labels, or none if the member does not serve them."""
        url, timeout = f"{self._urls[0]}/metrics", aiohttp.ClientTimeout(REQUEST_SECONDS)
        try:
            async with self._session.get(url, timeout=timeout) as response:
                found = _METRIC.findall(await response.read())
            return {name.decode(): float(value) for name, value in found}
        except (aiohttp.ClientError, TimeoutError, ValueError):
            return {}

    async def has_quorum(self, seconds: float) -> bool:
        """Return whether a linearizable read, which needs a majority, succeeds in time."""
        try:
            await self.call("kv/range", {"key": b"quorum"}, seconds=seconds)
        except StoreUnavailable:
            return False
        return True

    async def close(self) -> None:
        await self._session.close()
