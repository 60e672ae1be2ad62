"""etcd's JSON gateway. Bytes travel as base64, 64-bit numbers as text, and zeros not at all."""

import ssl
from typing import Any

import aiohttp
import msgspec

from tessel.records.store import StoreUnavailable

REQUEST_SECONDS = 10.0


class Gateway:
    """Talks to the first of some members, and moves on to the next whenever a call fails."""

    def __init__(self, urls: list[str], tls: ssl.SSLContext) -> None:
        self._urls = list(urls)
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls))

    async def call(
        self, method: str, request: Any, reply: Any = dict, seconds: float = REQUEST_SECONDS
    ) -> Any:
        """Call a method such as "kv/txn", and decode its reply as the type `reply`."""
        url = self._urls[0]
        try:
            async with self._session.post(
                f"{url}/v3/{method}",
                data=msgspec.json.encode(request),
                timeout=aiohttp.ClientTimeout(seconds),
                # A member that is cut off from its leader then refuses at once, rather than hang.
                headers={"Grpc-Metadata-hasleader": "true"},
            ) as response:
                body = await response.read()
            if response.ok:
                return msgspec.json.decode(body, type=reply, strict=False)
            problem = body.decode(errors="replace").strip()[:200]
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            problem = str(error) or "no answer"
        if url == self._urls[0]:
            self._urls.append(self._urls.pop(0))
        raise StoreUnavailable(f"etcd at {url}: {problem}")

    async def has_quorum(self, seconds: float) -> bool:
        """Return whether a linearizable read, which needs a majority, succeeds in time."""
        try:
            await self.call("kv/range", {"key": b"quorum"}, seconds=seconds)
        except StoreUnavailable:
            return False
        return True

    async def close(self) -> None:
        await self._session.close()
