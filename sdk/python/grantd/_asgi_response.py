import asyncio
import logging
from collections.abc import Awaitable, Callable, MutableMapping
from http import HTTPStatus
from typing import Any

from grantd._errors import DeniedError, GrantdError
from grantd._session import Session

Scope = MutableMapping[str, Any]
Message = MutableMapping[str, Any]
Receive = Callable[[], Awaitable[Message]]
Send = Callable[[Message], Awaitable[None]]
App = Callable[[Scope, Receive, Send], Awaitable[None]]
# Takes the function to call at the end of the access, and returns the session and a function that stops its checks.
StartSession = Callable[[Callable[[GrantdError | None], None]], tuple[Session, Callable[[], None]]]

MAX_CHUNK_BYTES = 256 << 10
POLICY_VIOLATION_CODE, TRY_AGAIN_LATER_CODE = 1008, 1013
logger = logging.getLogger("grantd")


def get_status(error: Exception | None) -> HTTPStatus:
    """Returns the status for the failure of a check, and logs one that is not the user's fault."""
    if isinstance(error, DeniedError) or (isinstance(error, GrantdError) and error.code == "INVALID_ARGUMENT"):
        return HTTPStatus.FORBIDDEN
    logger.warning("grantd cannot decide: %s", error if isinstance(error, GrantdError) else "the check has timed out")
    return HTTPStatus.SERVICE_UNAVAILABLE


def is_last_message(message: Message) -> bool:
    if message["type"].endswith("http.response.body"):
        return not message.get("more_body")
    return message["type"] in ("websocket.close", "http.response.pathsend")


class GuardedResponse:
    """Passes the messages of one HTTP request or WebSocket until its access ends."""

    def __init__(self, scope: Scope, receive: Receive, send: Send) -> None:
        self._scope, self._receive, self._send = scope, receive, send
        self._first_message_type: str | None = None
        self._end_status: HTTPStatus | None = None
        self._received_messages: list[Message] = []

    async def run_app(self, app: App, start_session: StartSession) -> None:
        """Cancels app and refuses the request when the session ends, unless the response is complete by then."""
        timeout = asyncio.timeout(None)

        def end_request(refusal: GrantdError | None) -> None:
            self._end_status = get_status(refusal)
            timeout.reschedule(0)

        self._session, self._stop_session = start_session(end_request)
        try:
            async with timeout:
                await app(self._scope, self._receive_message, self._send_message)
        except Exception:
            if self._end_status is None:
                raise
        finally:
            self._stop_session()
        if self._end_status is not None:
            await self.refuse_request(self._end_status)

    async def refuse_request(self, status: HTTPStatus) -> None:
        """Raises ConnectionAbortedError if a response has started, so that the server does not complete it."""
        is_websocket = self._scope["type"] == "websocket"
        if self._first_message_type == "websocket.accept":
            code = POLICY_VIOLATION_CODE if status == HTTPStatus.FORBIDDEN else TRY_AGAIN_LATER_CODE
            await self._send({"type": "websocket.close", "code": code})
        elif self._first_message_type is not None:
            self._raise_if_ended()
        elif is_websocket and "websocket.http.response" not in (self._scope.get("extensions") or {}):
            await self._send({"type": "websocket.close"})
        else:
            prefix = "websocket.http.response" if is_websocket else "http.response"
            await self._send({"type": f"{prefix}.start", "status": status.value, "headers": [(b"content-type", b"text/plain")]})
            await self._send({"type": f"{prefix}.body", "body": status.phrase.encode()})

    def _raise_if_ended(self) -> None:
        if self._end_status is not None:
            raise ConnectionAbortedError(f"grantd has ended the request with status {self._end_status.value}")

    async def _receive_message(self) -> Message:
        message = self._received_messages.pop(0) if self._received_messages else await self._receive()
        try:
            if not message["type"].endswith(".disconnect"):
                await self._session.wait_for_recent_allow()
        except asyncio.CancelledError:
            self._received_messages.insert(0, message)  # The next call returns it.
            raise
        self._raise_if_ended()
        if message["type"] == "websocket.disconnect":
            self._stop_session()
        return message

    async def _send_message(self, message: Message) -> None:
        # A server buffers a whole message, and a slow client could read it long after a revoke.
        if message["type"] == "http.response.body" and len(body := message.get("body", b"")) > MAX_CHUNK_BYTES:
            for start in range(0, len(body), MAX_CHUNK_BYTES):
                has_more = message.get("more_body", False) or start + MAX_CHUNK_BYTES < len(body)
                await self._send_message({**message, "body": body[start : start + MAX_CHUNK_BYTES], "more_body": has_more})
            return
        await self._session.wait_for_recent_allow()
        self._raise_if_ended()
        self._first_message_type = self._first_message_type or message["type"]
        if is_last_message(message):
            # Background tasks that follow the response are not canceled.
            self._stop_session()
        await self._send(message)
