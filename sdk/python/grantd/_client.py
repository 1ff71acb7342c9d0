import os
import random
import time
from collections.abc import Iterator, Mapping
from datetime import datetime, timedelta
from typing import Any, Self, Unpack

from grantd._errors import DeniedError, GrantdError, TransportError
from grantd._methods import Methods
from grantd._transport import Transport
from grantd._writes import WriteCall
from grantd.messages import CheckRequest, CheckResponse

MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.005, 0.25


class Decision(dict[str, Any]):
    """A CheckResponse that is false if it denies. With a plain dict, `if client.check(...)` would allow everything."""

    def __bool__(self) -> bool:
        return self.get("allowed") is True


class Client(Methods):
    """Calls an agent or a test server. One Client serves all threads, and can be used after a fork."""

    def __init__(
        self, address: str | os.PathLike[str], *, check_timeout: float = 4, call_timeout: float = 30, token: str | None = None
    ) -> None:
        """address is the path of a Unix socket, or http://HOST:PORT.

        check_timeout bounds a check and call_timeout any other call, in seconds and with all retries.
        token selects the caller at a test server, as in "subject=user:alice".
        """
        if not (check_timeout > 0 and call_timeout > 0):
            raise ValueError(f"check_timeout {check_timeout} and call_timeout {call_timeout} must be positive")
        self._transport = Transport(os.fspath(address), token)
        self.check_timeout, self.call_timeout = check_timeout, call_timeout

    def require_access(self, **request: Unpack[CheckRequest]) -> CheckResponse:
        """Returns only if the check allows. It raises DeniedError for a denial, and UnavailableError if grantd cannot decide."""
        decision = self.check(**request)
        if decision["allowed"] is not True:
            raise DeniedError(decision)
        return decision

    def advance_time(self, duration: timedelta | str) -> datetime:
        """Moves the time of a test server forward, and returns the new time. It makes one attempt."""
        response = self._transport.post_json("/test/advance-time", {"duration": duration}, time.monotonic() + self.call_timeout)
        return datetime.fromisoformat(response["time"])

    def close(self) -> None:
        """Closes the idle connections."""
        self._transport.close_connections()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _call_method(self, path: str, kind: str, request: Mapping[str, Any]) -> Any:
        deadline = time.monotonic() + (self.check_timeout if kind == "check" else self.call_timeout)
        write = WriteCall(request, kind == "batch") if kind in ("write", "batch") else None
        delay = MIN_RETRY_SECONDS
        while True:
            try:
                response = self._transport.post_json(path, write.request if write else request, deadline)
                if write and kind == "batch":
                    write.raise_for_batch(response)
            except GrantdError as error:
                # The agent has already tried the other replicas, so a read is repeated only if the agent has not answered.
                should_retry = write.observe_failure(error) if write else isinstance(error, TransportError)
                if not should_retry or time.monotonic() + delay >= deadline:
                    if write:
                        write.raise_if_unknown(error)
                    raise
            else:
                return convert_decisions(response) if kind == "check" else response
            time.sleep(random.uniform(delay / 2, delay))
            delay = min(2 * delay, MAX_RETRY_SECONDS)

    def _iterate_pages(self, path: str, request: Mapping[str, Any]) -> Iterator[Any]:
        while True:
            page = self._call_method(path, "read", request)
            yield page
            if not page["next_page_token"]:
                return
            request = {**request, "page_token": page["next_page_token"]}


def convert_decisions(response: dict[str, Any]) -> dict[str, Any]:
    if "results" in response:
        return {**response, "results": [Decision(result) for result in response["results"]]}
    return Decision(response)
