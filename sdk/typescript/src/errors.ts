import type { CheckResponse, ErrorDetail } from "./messages.js";

/** The base of the errors of a call. Its properties are those of the API's error. */
export class GrantdError extends Error {
  readonly code: string;
  readonly reason: string;
  readonly metadata: Record<string, string>;
  readonly recorded: boolean;

  constructor(detail: Pick<ErrorDetail, "code" | "reason" | "message"> & Partial<ErrorDetail>, options?: ErrorOptions) {
    super(`${detail.reason}: ${detail.message}`, options);
    this.name = new.target.name;
    this.code = detail.code;
    this.reason = detail.reason;
    this.metadata = detail.metadata ?? {};
    this.recorded = detail.recorded ?? false;
  }
}

/** The check of Client.requireAccess was decided, and denies. */
export class DeniedError extends GrantdError {
  constructor(readonly decision: CheckResponse) {
    super({ code: "PERMISSION_DENIED", reason: decision.reason, message: "access is denied" });
  }
}

/** The request is invalid, or the agent may not make it. A retry does not help. */
export class RefusedError extends GrantdError {}

/** grantd cannot decide now. This is neither an allow nor a denial. */
export class UnavailableError extends GrantdError {}

/** A write may have taken effect. Repeat it with operationIds, which has one ID for each write of the request. */
export class OutcomeUnknownError extends UnavailableError {
  constructor(
    readonly operationIds: string[],
    cause: GrantdError,
  ) {
    const message = `the request with operation ID ${operationIds[0]} may have taken effect; repeat it with the same IDs`;
    super({ code: "UNAVAILABLE", reason: "OUTCOME_UNKNOWN", message }, { cause });
  }
}

/** No response has arrived. If isSent is false, the server has not received the request. */
export class TransportError extends UnavailableError {
  constructor(
    address: string,
    readonly isSent: boolean,
    cause: unknown,
  ) {
    super({ code: "UNAVAILABLE", reason: "UNREACHABLE", message: `no valid response from ${address}: ${cause}` }, { cause });
  }
}

export function convertError(detail: ErrorDetail): GrantdError {
  const isUnavailable = ["UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED", "INTERNAL", "UNKNOWN"].includes(detail.code);
  return isUnavailable ? new UnavailableError(detail) : new RefusedError(detail);
}
