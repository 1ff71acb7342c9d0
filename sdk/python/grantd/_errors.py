from grantd.messages import CheckResponse, ErrorDetail


class GrantdError(Exception):
    """The base of the errors of a call. Its attributes are those of the API's error."""

    def __init__(self, detail: ErrorDetail) -> None:
        self.code = detail["code"]
        self.reason = detail["reason"]
        self.message = detail["message"]
        self.metadata = detail["metadata"]
        self.recorded = detail["recorded"]

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"


class DeniedError(GrantdError):
    """The check of Client.require_access was decided, and denies."""

    def __init__(self, decision: CheckResponse) -> None:
        super().__init__(new_error_detail("PERMISSION_DENIED", decision["reason"], "access is denied"))
        self.decision = decision


class RefusedError(GrantdError):
    """The request is invalid, or the agent may not make it. A retry does not help."""


class UnavailableError(GrantdError):
    """grantd cannot decide now. This is neither an allow nor a denial."""


class OutcomeUnknownError(UnavailableError):
    """A write may have taken effect. Repeat it with operation_ids, which has one ID for each write of the request."""

    def __init__(self, operation_ids: list[str]) -> None:
        message = f"the request with operation ID {operation_ids[0]} may have taken effect; repeat it with the same IDs"
        super().__init__(new_error_detail("UNAVAILABLE", "OUTCOME_UNKNOWN", message))
        self.operation_ids = operation_ids


class TransportError(UnavailableError):
    """No response has arrived. If is_sent is false, the server has not received the request."""

    def __init__(self, message: str, is_sent: bool) -> None:
        super().__init__(new_error_detail("UNAVAILABLE", "UNREACHABLE", message))
        self.is_sent = is_sent


def new_error_detail(code: str, reason: str, message: str) -> ErrorDetail:
    return {"code": code, "reason": reason, "message": message, "metadata": {}, "recorded": False}


def convert_error(detail: ErrorDetail) -> GrantdError:
    is_unavailable = detail["code"] in ("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED", "INTERNAL", "UNKNOWN")
    return UnavailableError(detail) if is_unavailable else RefusedError(detail)
