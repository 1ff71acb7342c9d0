"""Client for the grantd permission service. grantd.messages has the types, and grantd.asgi the middleware."""

from grantd._client import Client
from grantd._errors import DeniedError, GrantdError, OutcomeUnknownError, RefusedError, UnavailableError
from grantd._writes import new_operation_id

__all__ = ["Client", "DeniedError", "GrantdError", "OutcomeUnknownError", "RefusedError", "UnavailableError", "new_operation_id"]
