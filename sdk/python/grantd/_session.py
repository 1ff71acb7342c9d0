import asyncio
import time
from collections.abc import Awaitable, Callable
from datetime import datetime

from grantd._errors import DeniedError, GrantdError, UnavailableError
from grantd.messages import CheckResponse

CHECK_INTERVAL_SECONDS = 0.5
RETRY_SECONDS = 0.1
# How long an allow holds while grantd cannot decide.
GRACE_SECONDS = 5.0
# How long after an expiry another grant can still be found to allow. A decision interval is up to 0.5 s wide.
TAKEOVER_SECONDS = 0.75


def get_allow_seconds(decision: CheckResponse) -> float:
    """Returns how long after its check an allow holds without another check."""
    remaining = datetime.fromisoformat(str(decision["expires_at"])) - datetime.fromisoformat(str(decision["interval"]["latest"]))
    return min(GRACE_SECONDS, remaining.total_seconds() + TAKEOVER_SECONDS)


async def wait_for_end(
    require_access: Callable[[], Awaitable[CheckResponse]], decision: CheckResponse, sent_at: float
) -> GrantdError | None:
    """Repeats the check that gave decision, and returns its refusal, or None if the last allow runs out without one.

    sent_at is the value of time.monotonic before that check.
    """
    deadline, next_check_at = sent_at + get_allow_seconds(decision), sent_at + CHECK_INTERVAL_SECONDS
    refusal: GrantdError | None = None
    while True:
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                await asyncio.sleep(next_check_at - time.monotonic())
                sent_at = time.monotonic()
                decision = await require_access()
        except TimeoutError:
            return refusal
        except GrantdError as error:
            if not isinstance(error, UnavailableError) and not (isinstance(error, DeniedError) and error.reason == "VALIDITY_UNCERTAIN"):
                return error
            refusal, next_check_at = error, time.monotonic() + RETRY_SECONDS
        else:
            refusal, deadline, next_check_at = None, sent_at + get_allow_seconds(decision), sent_at + CHECK_INTERVAL_SECONDS
