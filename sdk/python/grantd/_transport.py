import http.client
import json
import os
import socket
import time
from collections import defaultdict
from collections.abc import Mapping
from datetime import datetime, timedelta
from typing import Any
from urllib.parse import urlsplit

from grantd._errors import TransportError, convert_error

MAX_IDLE_CONNECTION_COUNT = 64


def encode_time(value: object) -> str:
    if isinstance(value, timedelta):
        return f"{value.total_seconds():.6f}s"
    if not isinstance(value, datetime):
        raise TypeError(f"a value of type {type(value).__name__} has no JSON form")
    if value.utcoffset() is None:
        raise ValueError(f"the datetime {value} has no time zone")
    return value.isoformat()


encode_json = json.JSONEncoder(default=encode_time, separators=(",", ":"), allow_nan=False).encode


def is_idle(pooled: socket.socket) -> bool:
    """Returns False if the server has closed pooled. A write that was sent on it would have an unknown outcome."""
    pooled.setblocking(False)
    try:
        pooled.recv(1)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


class Transport:
    """Sends single attempts over a pool of HTTP connections."""

    def __init__(self, address: str, token: str | None) -> None:
        self._address = address
        self._tcp_address: tuple[str, int] | None = None
        if "://" in address or (":" in address and "/" not in address) or not address:
            url = urlsplit(address)
            if url.scheme != "http" or not url.hostname or url.path not in ("", "/"):
                raise ValueError(f"address is {address!r}, expected the path of a Unix socket or http://HOST:PORT")
            self._tcp_address = url.hostname, url.port or http.client.HTTP_PORT
        self._headers = {"Content-Type": "application/json"}
        if token is not None:
            self._headers["Authorization"] = f"Bearer {token}"
        # A forked process that used its parent's connection could read the answer to the parent's check.
        self._pools_by_process_id: defaultdict[int, list[http.client.HTTPConnection]] = defaultdict(list)

    def post_json(self, path: str, request: Mapping[str, Any], deadline: float) -> Any:
        """Returns the body of a successful response. deadline is a value of time.monotonic."""
        body, pool, is_sent = encode_json(request).encode(), self._pools_by_process_id[os.getpid()], False
        try:
            connection = pool.pop()
        except IndexError:
            connection = http.client.HTTPConnection("localhost")
        try:
            if connection.sock and not is_idle(connection.sock):
                connection.close()
            timeout = max(deadline - time.monotonic(), 0.001)
            connection.sock = connection.sock or self._open_socket(timeout)
            connection.sock.settimeout(timeout)
            is_sent = True
            connection.request("POST", path, body, self._headers)
            response = connection.getresponse()
            content = json.loads(response.read().decode())
            failure = None if response.status == http.client.OK else convert_error(content)
        except (OSError, http.client.HTTPException, ValueError, KeyError, TypeError) as error:
            connection.close()
            # After a restart of the agent, the idle connections are broken too.
            self.close_connections()
            raise TransportError(f"no valid response from {self._address}: {error!r}", is_sent) from error
        if len(pool) < MAX_IDLE_CONNECTION_COUNT:
            pool.append(connection)
        else:
            connection.close()
        if failure:
            raise failure
        return content

    def close_connections(self) -> None:
        pool = self._pools_by_process_id[os.getpid()]
        try:
            while True:
                pool.pop().close()
        except IndexError:
            return

    def _open_socket(self, timeout: float) -> socket.socket:
        if self._tcp_address:
            opened = socket.create_connection(self._tcp_address, timeout)
            opened.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return opened
        opened = socket.socket(socket.AF_UNIX)
        try:
            opened.settimeout(timeout)
            opened.connect(self._address)
        except OSError:
            opened.close()
            raise
        return opened
