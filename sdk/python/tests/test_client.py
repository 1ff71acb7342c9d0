"""What is particular to Python. test/sdk runs this with the URL of a test server in GRANTD_TEST_URL."""

import asyncio
import os
import pickle
import socket
import tempfile
import threading
import time
import unittest
from collections.abc import MutableMapping
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock, patch

import grantd
from grantd.asgi import GrantdMiddleware, Scope
from grantd.messages import CheckRequest

ALLOWED_CHECK: CheckRequest = {"subject": "user:python", "action": "read", "resource": "a"}
DENIED_CHECK: CheckRequest = {**ALLOWED_CHECK, "resource": "b"}


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(grantd.Client(os.environ["GRANTD_TEST_URL"], check_timeout=60))
        self.client.grant(subject="user:python", actions=["read"], resource="a", ttl=timedelta(hours=1))

    def test_denial_is_false(self) -> None:
        self.assertTrue(self.client.check(**ALLOWED_CHECK))
        self.assertFalse(self.client.check(**DENIED_CHECK))
        self.assertEqual(
            [bool(result) for result in self.client.batch_check(checks=[DENIED_CHECK, ALLOWED_CHECK])["results"]], [False, True]
        )

    def test_forked_process_gets_its_own_answers(self) -> None:
        process_id = os.fork()
        if process_id == 0:
            os._exit(any(self.client.check(**DENIED_CHECK) for _ in range(500)))
        self.assertTrue(all(self.client.check(**ALLOWED_CHECK) for _ in range(500)))
        self.assertEqual(os.waitpid(process_id, 0)[1], 0)

    def test_datetime_requires_a_time_zone(self) -> None:
        expiry = datetime.now(UTC) + timedelta(days=1)
        result = self.client.grant(subject="user:python", actions=["read"], resource="c", expires_at=expiry)
        self.assertEqual(datetime.fromisoformat(result["grant"]["expires_at"]), expiry)
        with self.assertRaisesRegex(ValueError, "no time zone"):
            self.client.grant(subject="user:python", actions=["read"], resource="c", expires_at=expiry.replace(tzinfo=None))

    def test_error_survives_pickling(self) -> None:
        self.assertEqual(pickle.loads(pickle.dumps(grantd.OutcomeUnknownError(["id"]))).operation_ids, ["id"])

    def test_denied_websocket_is_closed(self) -> None:
        app, send = AsyncMock(), AsyncMock()
        scope: MutableMapping[str, Any] = {"type": "websocket", "path": "/"}
        asyncio.run(GrantdMiddleware(app, self.client, lambda _: DENIED_CHECK)(scope, AsyncMock(), send))
        app.assert_not_called()
        send.assert_awaited_once_with({"type": "websocket.close"})

    def test_refused_websocket_gets_its_status(self) -> None:
        unreachable = grantd.Client("/absent/http.sock", check_timeout=0.01)
        for middleware, status in (
            (GrantdMiddleware(AsyncMock(), self.client, lambda _: None), 401),
            (GrantdMiddleware(AsyncMock(), self.client, lambda _: DENIED_CHECK), 403),
            (GrantdMiddleware(AsyncMock(), unreachable, lambda _: ALLOWED_CHECK), 503),
        ):
            send = AsyncMock()
            asyncio.run(middleware({"type": "websocket", "path": "/", "extensions": {"websocket.http.response": {}}}, AsyncMock(), send))
            start = send.await_args_list[0].args[0]
            self.assertEqual((start["type"], start["status"]), ("websocket.http.response.start", status))

    def test_public_path_follows_the_root_path(self) -> None:
        for root_path, path, is_public in (
            ("/api", "/api/healthz", True),
            ("/api", "/healthz", True),
            ("/api/", "/api/healthz", True),
            ("", "/api/healthz", False),
            ("/api", "/api/a/healthz", False),
            ("/api/h", "/api/healthz", False),
        ):
            app = AsyncMock()
            middleware = GrantdMiddleware(app, self.client, lambda _: None, ["/healthz", "ealthz"])
            asyncio.run(middleware({"type": "http", "path": path, "root_path": root_path}, AsyncMock(), AsyncMock()))
            self.assertEqual(app.called, is_public, (root_path, path))

    def run_revoked_app(self, scope_type: str, first_message: dict[str, Any] | None, wait_seconds: float = 60) -> list[Any]:
        """Returns the messages of a request whose app revokes its own grant, and then waits."""
        check: CheckRequest = {**ALLOWED_CHECK, "subject": self.id()}
        self.client.grant(subject=self.id(), actions=["read"], resource="a", ttl=timedelta(hours=1))

        async def app(scope: Scope, _: Any, send: Any) -> None:
            if first_message:
                await send(first_message)
            await asyncio.to_thread(self.client.revoke, grant_id=scope["grantd.decision"]["grant_id"])
            await asyncio.sleep(wait_seconds)
            self.has_app_finished = True

        self.has_app_finished, send = False, AsyncMock()
        asyncio.run(GrantdMiddleware(app, self.client, lambda _: check)({"type": scope_type, "path": "/"}, AsyncMock(), send))
        return [call.args[0] for call in send.await_args_list]

    def test_revoke_cancels_the_app(self) -> None:
        self.assertEqual(self.run_revoked_app("http", None)[0]["status"], 403)
        self.assertFalse(self.has_app_finished)
        self.assertEqual(self.run_revoked_app("websocket", {"type": "websocket.accept"})[1:], [{"type": "websocket.close", "code": 1008}])
        with self.assertRaises(ConnectionAbortedError):
            self.run_revoked_app("http", {"type": "http.response.start", "status": 200})

    def test_revoke_leaves_work_after_the_response(self) -> None:
        self.assertEqual(len(self.run_revoked_app("http", {"type": "http.response.body"}, wait_seconds=1.5)), 1)
        self.assertTrue(self.has_app_finished)

    def test_blocked_event_loop_ends_no_request_and_checks_share_a_call(self) -> None:
        request_count, finished_scopes = 50, list[Scope]()
        barrier = asyncio.Barrier(request_count)

        async def app(scope: Scope, *_: Any) -> None:
            if await barrier.wait() == 0:
                time.sleep(5.5)  # noqa: ASYNC251
            await asyncio.sleep(1)
            finished_scopes.append(scope)

        async def send_requests() -> None:
            middleware = GrantdMiddleware(app, self.client, lambda _: ALLOWED_CHECK)
            await asyncio.gather(*(middleware({"type": "http", "path": "/"}, AsyncMock(), AsyncMock()) for _ in range(request_count)))

        with patch.object(self.client, "batch_check", wraps=self.client.batch_check) as batch_check:
            asyncio.run(send_requests())
        self.assertEqual(len(finished_scopes), request_count)
        self.assertEqual(max(len(call.kwargs["checks"]) for call in batch_check.call_args_list), request_count)

    def run_blocking_app(self, *, is_revoked: bool) -> list[Any]:
        """Returns the messages of a request whose app sends its response without having returned to the event loop."""
        check: CheckRequest = {**ALLOWED_CHECK, "subject": f"{self.id()}.{is_revoked}"}
        self.client.grant(subject=check["subject"], actions=["read"], resource="a", ttl=timedelta(hours=1))

        async def app(scope: Scope, _: Any, send: Any) -> None:
            if is_revoked:
                self.client.revoke(grant_id=scope["grantd.decision"]["grant_id"])
            time.sleep(1)  # noqa: ASYNC251
            await send({"type": "http.response.start", "status": 200})
            await send({"type": "http.response.body"})

        scope, send = {"type": "http", "path": "/"}, AsyncMock()
        asyncio.run(GrantdMiddleware(app, self.client, lambda _: check)(scope, AsyncMock(), send))
        return [call.args[0] for call in send.await_args_list]

    def test_output_after_a_blocked_event_loop_waits_for_a_check(self) -> None:
        self.assertEqual(self.run_blocking_app(is_revoked=False)[0]["status"], 200)
        self.assertEqual(self.run_blocking_app(is_revoked=True)[0]["status"], 403)

    def test_saturated_event_loop_loses_no_response(self) -> None:
        async def block_loop() -> None:
            while True:
                time.sleep(0.55)  # noqa: ASYNC251
                await asyncio.sleep(0)

        async def app(_: Scope, __: Any, send: Any) -> None:
            blocker = asyncio.create_task(block_loop())
            await asyncio.sleep(1)
            await send({"type": "http.response.start", "status": 200})
            blocker.cancel()

        send = AsyncMock()
        with patch("grantd._session.GRACE_SECONDS", 1.0):
            asyncio.run(GrantdMiddleware(app, self.client, lambda _: ALLOWED_CHECK)({"type": "http", "path": "/"}, AsyncMock(), send))
        self.assertEqual(send.await_args_list[0].args[0]["status"], 200)

    def test_app_cannot_hand_a_whole_file_to_a_server_that_waits_for_its_client(self) -> None:
        names = ["http.response.trailers", "http.response.pathsend", "http.response.zerocopysend"]
        for version, expected in ((None, names[:1]), ("2.8.0", names[:1]), ("2.10.1", names[:1]), ("2.7.9", names)):
            app, scope = AsyncMock(), {"type": "http", "path": "/", "extensions": dict.fromkeys(names)}
            with patch.dict("sys.modules", granian=version and SimpleNamespace(__version__=version)):
                asyncio.run(GrantdMiddleware(app, self.client, lambda _: ALLOWED_CHECK)(scope, AsyncMock(), AsyncMock()))
            self.assertEqual(list(app.await_args_list[0].args[0]["extensions"]), expected, version)

    # Applications keep this extension under Granian before version 2.8.
    @unittest.expectedFailure
    def test_known_issue_revoke_does_not_end_a_file_that_the_server_sends(self) -> None:
        with self.assertRaises(ConnectionAbortedError):
            self.run_revoked_app("http", {"type": "http.response.pathsend", "path": "/report"}, wait_seconds=1.5)

    def test_canceled_receive_loses_no_message_while_it_waits_for_a_check(self) -> None:
        texts = list[str]()

        async def app(_: Scope, receive: Any, __: Any) -> None:
            time.sleep(1)  # noqa: ASYNC251
            with self.assertRaises(TimeoutError):
                async with asyncio.timeout(0):
                    await receive()
            texts.extend([(await receive())["text"], (await receive())["text"]])

        receive = AsyncMock(side_effect=[{"type": "websocket.receive", "text": text} for text in "ab"])
        asyncio.run(GrantdMiddleware(app, self.client, lambda _: ALLOWED_CHECK)({"type": "websocket", "path": "/"}, receive, AsyncMock()))
        self.assertEqual(texts, ["a", "b"])

    def test_large_body_is_sent_in_parts(self) -> None:
        body, send = os.urandom(1 << 20), AsyncMock()

        async def app(_: Scope, __: Any, send: Any) -> None:
            await send({"type": "http.response.body", "body": body})

        asyncio.run(GrantdMiddleware(app, self.client, lambda _: ALLOWED_CHECK)({"type": "http", "path": "/"}, AsyncMock(), send))
        messages = [call.args[0] for call in send.await_args_list]
        self.assertEqual(b"".join(message["body"] for message in messages), body)
        self.assertEqual([message["more_body"] for message in messages], [True, True, True, False])

    def test_write_is_not_sent_on_a_closed_connection(self) -> None:
        address = self.enterContext(tempfile.TemporaryDirectory()) + "/s"
        client = self.enterContext(grantd.Client(address, call_timeout=0.1, check_timeout=60))
        with socket.create_server(address, family=socket.AF_UNIX) as server:

            def answer_check() -> None:
                with server.accept()[0] as connection, connection.makefile("rb") as stream:
                    while stream.read(1) not in (b"}", b""):
                        continue
                    connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")

            thread = threading.Thread(target=answer_check)
            thread.start()
            client.check(**ALLOWED_CHECK)
            thread.join()
        with self.assertRaises(grantd.UnavailableError) as caught:
            client.revoke_subject(subject="user:python")
        self.assertEqual(caught.exception.reason, "UNREACHABLE")
