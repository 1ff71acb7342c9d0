"""What is particular to Python. test/sdk runs this with the URL of a test server in GRANTD_TEST_URL."""

import asyncio
import os
import pickle
import unittest
from collections.abc import MutableMapping
from datetime import UTC, datetime, timedelta
from typing import Any
from unittest.mock import AsyncMock

import grantd
from grantd.asgi import GrantdMiddleware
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
