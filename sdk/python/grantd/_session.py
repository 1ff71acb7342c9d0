import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from grantd._client import Client
from grantd._errors import DeniedError, GrantdError, RefusedError
from grantd.messages import CheckRequest, CheckResponse

TICK_SECONDS = 0.25
# An allow is checked again at the first tick after this age, and so about every 500 ms.
MAX_ALLOW_AGE_SECONDS = 0.35
# Messages wait for a new check if the last allow is older, for example because the event loop was blocked.
MAX_USABLE_ALLOW_AGE_SECONDS = 0.9
# How long an allow holds while grantd cannot decide.
GRACE_SECONDS = 5.0
# How long after an expiry another grant can still be found to allow. A decision interval is up to 0.5 s wide.
TAKEOVER_SECONDS = 0.75
# A session ends without a denial only after so many ticks without an allow. The time that a blocked event loop has lost does not suffice.
MAX_MISSED_TICK_COUNT = 3
# On a blocked event loop, each iteration is a tick, and a check takes several. Messages wait for that check anyway.
LATE_TICK_WEIGHT = 0.1
MAX_BATCH_CHECK_COUNT = 1000

logger = logging.getLogger("grantd")
Outcome = CheckResponse | GrantdError


def parse_time(timestamp: object) -> datetime:
    return datetime.fromisoformat(str(timestamp))


class Session:
    """The access of one request. on_end gets the last refusal, or None if no check was answered."""

    def __init__(self, check: CheckRequest, on_end: Callable[[GrantdError | None], None]) -> None:
        self.check, self.on_end = check, on_end
        self._is_stopped, self._changed = False, asyncio.Event()

    def accept_allow(self, decision: CheckResponse, sent_at: float) -> None:
        """sent_at is the value of time.monotonic before the check that gave decision."""
        self._expires_at = parse_time(decision["expires_at"])
        remaining = self._expires_at - parse_time(decision["interval"]["latest"])
        self.deadline = sent_at + min(GRACE_SECONDS, remaining.total_seconds() + TAKEOVER_SECONDS)
        self.sent_at, self.missed_tick_count = sent_at, 0.0
        self.refusal: GrantdError | None = None
        self._changed.set()

    def is_final(self, refusal: GrantdError) -> bool:
        """A deny rule also denies while the decision interval contains the boundary between two memberships that it excepts."""
        if isinstance(refusal, DeniedError) and refusal.reason == "DENIED_BY_RULE":
            interval = refusal.decision["interval"]
            return not parse_time(interval["earliest"]) <= self._expires_at <= parse_time(interval["latest"])
        return isinstance(refusal, DeniedError | RefusedError) and refusal.reason != "VALIDITY_UNCERTAIN"

    def stop_waiting(self) -> None:
        self._is_stopped = True
        self._changed.set()

    async def wait_for_recent_allow(self) -> None:
        """Returns once the last allow is recent, or the session has left its poller."""
        min_sent_at = time.monotonic() - MAX_USABLE_ALLOW_AGE_SECONDS
        while self.sent_at < min_sent_at and not self._is_stopped:
            self._changed.clear()
            await self._changed.wait()


class SessionPoller:
    """Repeats the checks of all sessions of one event loop, in batches."""

    def __init__(self, client: Client, executor: ThreadPoolExecutor) -> None:
        self._client, self._executor = client, executor
        self.sessions: set[Session] = set()

    async def poll_sessions(self) -> None:
        """Returns once no session remains."""
        batch: asyncio.Task[None] | None = None
        while self.sessions:
            slept_at = time.monotonic()
            await asyncio.sleep(TICK_SECONDS)
            now = time.monotonic()
            is_punctual = now - slept_at < 2 * TICK_SECONDS
            due_sessions = [session for session in self.sessions if now - session.sent_at >= MAX_ALLOW_AGE_SECONDS]
            for session in due_sessions:
                session.missed_tick_count += 1 if is_punctual else LATE_TICK_WEIGHT
                if now >= session.deadline and session.missed_tick_count > MAX_MISSED_TICK_COUNT:
                    self._end_session(session)
            if due_sessions and (batch is None or batch.done()):
                batch = asyncio.create_task(self._repeat_checks(due_sessions, now))

    def remove_session(self, session: Session) -> None:
        self.sessions.discard(session)
        session.stop_waiting()

    def _end_session(self, session: Session) -> None:
        if session in self.sessions:
            self.remove_session(session)
            session.on_end(session.refusal)

    async def _repeat_checks(self, sessions: list[Session], sent_at: float) -> None:
        try:
            checks = [session.check for session in sessions]
            outcomes = await asyncio.wrap_future(self._executor.submit(self._send_checks, checks))
        except Exception:
            logger.exception("the access of %d requests cannot be checked again", len(sessions))
            return
        for session, outcome in zip(sessions, outcomes, strict=True):
            if not isinstance(outcome, GrantdError) and outcome["allowed"] is True:
                session.accept_allow(outcome, sent_at)
                continue
            session.refusal = refusal = outcome if isinstance(outcome, GrantdError) else DeniedError(outcome)
            if session.is_final(refusal):
                self._end_session(session)

    def _send_checks(self, checks: list[CheckRequest]) -> Sequence[Outcome]:
        """Splits a batch that is too large or is refused, so that a refusal concerns only its own check."""
        if len(checks) <= MAX_BATCH_CHECK_COUNT:
            try:
                return self._client.batch_check(checks=checks)["results"]
            except GrantdError as error:
                if len(checks) == 1 or not isinstance(error, RefusedError):
                    return [error] * len(checks)
        middle = len(checks) // 2
        return [*self._send_checks(checks[:middle]), *self._send_checks(checks[middle:])]
