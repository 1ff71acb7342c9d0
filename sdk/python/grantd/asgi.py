"""Middleware for ASGI applications on asyncio, such as those of Starlette, FastAPI and Django."""

import asyncio
import re
import sys
import time
from collections.abc import Awaitable, Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http import HTTPStatus

from grantd import Client, GrantdError
from grantd._asgi_response import App, GuardedResponse, Receive, Scope, Send, get_status
from grantd._session import Session, SessionPoller
from grantd.messages import CheckRequest, CheckResponse

__all__ = ["GrantdMiddleware", "Scope"]

MAX_CONCURRENT_CHECK_COUNT = 64
FILE_EXTENSIONS = ("http.response.pathsend", "http.response.zerocopysend")


def is_server_buffer_unbounded() -> bool:
    """Granian before version 2.8 accepts all parts of a body at once, so a file in parts would only fill its memory."""
    version = getattr(sys.modules.get("granian"), "__version__", None)
    return version is not None and [int(number) for number in re.findall(r"\d+", version)] < [2, 8]


class GrantdMiddleware:
    """Passes an HTTP request or a WebSocket handshake to app only if its check allows, and cancels app when that access ends.

    get_check returns the check of a request, or None if its user is not authenticated. A request whose path
    equals one of public_paths needs no check. app finds the CheckResponse in scope["grantd.decision"].
    """

    def __init__(
        self,
        app: App,
        client: Client,
        get_check: Callable[[Scope], CheckRequest | None],
        public_paths: Collection[str] = (),
    ) -> None:
        if isinstance(public_paths, str):
            raise TypeError(f"public_paths is the string {public_paths!r}, expected a collection of paths")
        self._app, self._client, self._get_check, self._public_paths = app, client, get_check, frozenset(public_paths)
        self._executor = ThreadPoolExecutor(MAX_CONCURRENT_CHECK_COUNT, "grantd")
        self._poll_executor = ThreadPoolExecutor(thread_name_prefix="grantd-sessions")
        self._pollers_by_loop: dict[asyncio.AbstractEventLoop, tuple[SessionPoller, asyncio.Task[None]]] = {}

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] == "lifespan" or self._is_public(scope):
            await self._app(scope, receive, send)
            return
        check, response = self._get_check(scope), GuardedResponse(scope, receive, send)
        if check is None:
            await response.refuse_request(HTTPStatus.UNAUTHORIZED)
            return
        sent_at = time.monotonic()
        try:
            # During an outage, checks queue for the threads, and the client's own timeout starts only after that.
            decision = scope["grantd.decision"] = await asyncio.wait_for(self._require_access(check), 2 * self._client.check_timeout)
        except (GrantdError, TimeoutError) as error:
            await response.refuse_request(get_status(error))
            return
        # With these extensions, one message hands a whole file to the server, and no revoke can end its download.
        if (extensions := scope.get("extensions")) and not is_server_buffer_unbounded():
            scope["extensions"] = {name: options for name, options in extensions.items() if name not in FILE_EXTENSIONS}
        await response.run_app(self._app, partial(self._start_session, check, decision, sent_at))

    def _start_session(
        self, check: CheckRequest, decision: CheckResponse, sent_at: float, on_end: Callable[[GrantdError | None], None]
    ) -> tuple[Session, Callable[[], None]]:
        session, loop = Session(check, on_end), asyncio.get_running_loop()
        session.accept_allow(decision, sent_at)
        poller, task = self._pollers_by_loop.get(loop, (None, None))
        if poller is None or task is None or task.done():
            self._pollers_by_loop = {other: entry for other, entry in list(self._pollers_by_loop.items()) if not other.is_closed()}
            poller = SessionPoller(self._client, self._poll_executor)
            self._pollers_by_loop[loop] = poller, loop.create_task(poller.poll_sessions())
        poller.sessions.add(session)
        return session, partial(poller.remove_session, session)

    def _is_public(self, scope: Scope) -> bool:
        path, root_path = scope["path"], scope.get("root_path", "").rstrip("/")
        # Some servers put root_path before the path, and the application's routes do not have it.
        return path in self._public_paths or (path.startswith(root_path + "/") and path.removeprefix(root_path) in self._public_paths)

    def _require_access(self, check: CheckRequest) -> Awaitable[CheckResponse]:
        return asyncio.wrap_future(self._executor.submit(lambda: self._client.require_access(**check)))
