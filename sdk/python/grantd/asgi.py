"""Middleware for ASGI applications on asyncio, such as those of Starlette, FastAPI and Django."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, MutableMapping
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import Any

from grantd import Client, DeniedError, GrantdError
from grantd.messages import CheckRequest

__all__ = ["GrantdMiddleware", "Scope"]

Scope = MutableMapping[str, Any]
Receive = Callable[[], Awaitable[MutableMapping[str, Any]]]
Send = Callable[[MutableMapping[str, Any]], Awaitable[None]]

MAX_CONCURRENT_CHECK_COUNT = 64
logger = logging.getLogger("grantd")


class GrantdMiddleware:
    """Passes an HTTP request or a WebSocket handshake to app only if its check allows.

    get_check returns the check of a request, or None if its user is not authenticated. A request whose path
    equals one of public_paths needs no check. app finds the CheckResponse in scope["grantd.decision"].
    """

    def __init__(
        self,
        app: Callable[[Scope, Receive, Send], Awaitable[None]],
        client: Client,
        get_check: Callable[[Scope], CheckRequest | None],
        public_paths: Collection[str] = (),
    ) -> None:
        if isinstance(public_paths, str):
            raise TypeError(f"public_paths is the string {public_paths!r}, expected a collection of paths")
        self._app, self._client, self._get_check, self._public_paths = app, client, get_check, frozenset(public_paths)
        self._executor = ThreadPoolExecutor(MAX_CONCURRENT_CHECK_COUNT, "grantd")

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        is_public = scope["type"] == "lifespan" or scope["path"] in self._public_paths
        status = HTTPStatus.OK if is_public else await self._authorize_request(scope)
        if status == HTTPStatus.OK:
            await self._app(scope, receive, send)
        elif scope["type"] == "websocket":
            await send({"type": "websocket.close"})
        else:
            await send({"type": "http.response.start", "status": status.value, "headers": [(b"content-type", b"text/plain")]})
            await send({"type": "http.response.body", "body": status.phrase.encode()})

    async def _authorize_request(self, scope: Scope) -> HTTPStatus:
        check = self._get_check(scope)
        if check is None:
            return HTTPStatus.UNAUTHORIZED
        try:
            decision = asyncio.wrap_future(self._executor.submit(lambda: self._client.require_access(**check)))
            # During an outage, checks queue for the threads, and the client's own timeout starts only after that.
            scope["grantd.decision"] = await asyncio.wait_for(decision, 2 * self._client.check_timeout)
        except DeniedError:
            return HTTPStatus.FORBIDDEN
        except (GrantdError, TimeoutError) as error:
            if isinstance(error, GrantdError) and error.code == "INVALID_ARGUMENT":
                return HTTPStatus.FORBIDDEN
            logger.warning("grantd cannot decide: %s", str(error) or "the check has timed out")
            return HTTPStatus.SERVICE_UNAVAILABLE
        return HTTPStatus.OK
