import secrets
import uuid
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from typing import Any

from grantd._errors import GrantdError, OutcomeUnknownError, TransportError, UnavailableError, convert_error, new_error_detail
from grantd.messages import BatchWriteResponse

UNIX_EPOCH = datetime.fromtimestamp(0, UTC)
# One correction by cluster_time can be followed by one by min_operation_time.
MAX_CORRECTION_COUNT = 2
# An ID with these last digits tells the cluster that its caller replaces it if its timestamp is refused.
REPLACEABLE_SUFFIX = "4e57"


def new_operation_id(timestamp: datetime | None = None) -> str:
    """Returns a UUIDv7. A write mints its own, so this is needed only to store an ID for a retry after the caller has crashed."""
    milliseconds = ((timestamp or datetime.now(UTC)) - UNIX_EPOCH) // timedelta(milliseconds=1)
    return str(uuid.UUID(int=milliseconds << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)))


def find_admitted_time(metadata: Mapping[str, str]) -> str | None:
    """Returns the timestamp that a new operation ID needs, if metadata belongs to the refusal of a timestamp."""
    return metadata.get("min_operation_time") or metadata.get("cluster_time")


class WriteCall:
    """A copy of a write or a batch with its operation IDs, and what its attempts have shown."""

    def __init__(self, request: Mapping[str, Any], is_batch: bool) -> None:
        self.request = dict(request)
        self._operations = [self.request]
        if is_batch:
            self.request["writes"] = [{name: dict(operation) for name, operation in write.items()} for write in request.get("writes", [])]
            self._operations = [operation for write in self.request["writes"] for operation in write.values()]
        self._minted_operations = [operation for operation in self._operations if not operation.get("operation_id")]
        self._may_have_run = False
        self._correction_count = 0
        self._mint_ids(None)

    def _mint_ids(self, timestamp: datetime | None) -> None:
        for operation in self._minted_operations:
            operation["operation_id"] = new_operation_id(timestamp)[: -len(REPLACEABLE_SUFFIX)] + REPLACEABLE_SUFFIX

    def raise_for_batch(self, response: BatchWriteResponse) -> None:
        """Raises an error for the whole batch unless each result is final."""
        errors = [result["error"] for result in response["results"] if "error" in result]
        for error in errors:
            if error["code"] == "UNAVAILABLE":
                raise UnavailableError(new_error_detail("UNAVAILABLE", "OUTCOME_UNKNOWN", f"{error['reason']}: {error['message']}"))
        for error in errors:
            is_timestamp_refused = find_admitted_time(error["metadata"]) and len(errors) == len(response["results"])
            if is_timestamp_refused or not self._is_final(convert_error(error)):
                raise convert_error(error)

    def observe_failure(self, error: GrantdError) -> bool:
        """Returns whether another attempt can succeed. It replaces IDs whose timestamp is refused, unless they may have run."""
        if isinstance(error, TransportError):
            self._may_have_run |= error.is_sent
            return True
        if isinstance(error, UnavailableError):
            self._may_have_run |= error.reason == "OUTCOME_UNKNOWN" or error.code != "UNAVAILABLE"
            return self._may_have_run
        admitted_time = find_admitted_time(error.metadata)
        if not admitted_time or self._may_have_run or not self._minted_operations or self._correction_count == MAX_CORRECTION_COUNT:
            return False
        self._correction_count += 1
        self._mint_ids(datetime.fromisoformat(admitted_time))
        return True

    def _is_final(self, error: GrantdError) -> bool:
        """Returns whether error is the outcome of the earlier attempts too."""
        return not self._may_have_run or error.recorded or error.reason in ("INVALID_ARGUMENT", "LIMIT_EXCEEDED", "OPERATION_ID_REUSED")

    def raise_if_unknown(self, last_error: GrantdError) -> None:
        if self._operations and not self._is_final(last_error):
            raise OutcomeUnknownError([operation["operation_id"] for operation in self._operations]) from last_error
