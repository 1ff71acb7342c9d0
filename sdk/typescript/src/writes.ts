import { randomUUID } from "node:crypto";
import { convertError, type GrantdError, OutcomeUnknownError, TransportError, UnavailableError } from "./errors.js";
import type { BatchWriteRequest, BatchWriteResponse } from "./messages.js";

/** One correction by cluster_time can be followed by one by min_operation_time. */
const maxCorrectionCount = 2;
/** An ID with these last digits tells the cluster that its caller replaces it if its timestamp is refused. */
const replaceableSuffix = "4e57";

/** Returns a UUIDv7. A write mints its own, so this is needed only to store an ID for a retry after the caller has crashed. */
export function newOperationId(timestamp = new Date()): string {
  const digits = timestamp.getTime().toString(16).padStart(12, "0");
  return `${digits.slice(0, 8)}-${digits.slice(8)}-7${randomUUID().slice(15)}`;
}

/** Returns the timestamp that a new operation ID needs, if error refuses the timestamp of one. */
function findAdmittedTime(error: GrantdError): string | undefined {
  return error.metadata.min_operation_time ?? error.metadata.cluster_time;
}

interface Operation {
  operation_id?: string;
}

/** A copy of a write or a batch with its operation IDs, and what its attempts have shown. */
export class WriteCall {
  readonly request: object;
  readonly #operations: Operation[];
  readonly #mintedOperations: Operation[];
  #mayHaveRun = false;
  #correctionCount = 0;

  constructor(body: string, isBatch: boolean) {
    this.request = JSON.parse(body);
    this.#operations = isBatch ? ((this.request as BatchWriteRequest).writes ?? []).flatMap(Object.values) : [this.request];
    this.#mintedOperations = this.#operations.filter((operation) => !operation.operation_id);
    this.#mintIds(new Date());
  }

  #mintIds(timestamp: Date): void {
    for (const operation of this.#mintedOperations) {
      operation.operation_id = newOperationId(timestamp).slice(0, -replaceableSuffix.length) + replaceableSuffix;
    }
  }

  /** Throws an error for the whole batch unless each result is final. */
  throwForBatch({ results }: BatchWriteResponse): void {
    const errors = results.flatMap(({ error }) => (error ? [convertError(error)] : []));
    const temporary = errors.find((error) => error.code === "UNAVAILABLE");
    if (temporary) {
      throw new UnavailableError({ code: "UNAVAILABLE", reason: "OUTCOME_UNKNOWN", message: temporary.message });
    }
    const refusal = errors.find((error) => (findAdmittedTime(error) && errors.length === results.length) || !this.#isFinal(error));
    if (refusal) {
      throw refusal;
    }
  }

  /** Returns whether another attempt can succeed. It replaces IDs whose timestamp is refused, unless they may have run. */
  observeFailure(error: GrantdError): boolean {
    if (error instanceof TransportError) {
      this.#mayHaveRun ||= error.isSent;
      return true;
    }
    if (error instanceof UnavailableError) {
      this.#mayHaveRun ||= error.reason === "OUTCOME_UNKNOWN" || error.code !== "UNAVAILABLE";
      return this.#mayHaveRun;
    }
    const admittedTime = findAdmittedTime(error);
    if (!admittedTime || this.#mayHaveRun || this.#mintedOperations.length === 0 || this.#correctionCount === maxCorrectionCount) {
      return false;
    }
    this.#correctionCount++;
    this.#mintIds(new Date(admittedTime));
    return true;
  }

  /** Returns whether error is the outcome of the earlier attempts too. */
  #isFinal(error: GrantdError): boolean {
    return !this.#mayHaveRun || error.recorded || ["INVALID_ARGUMENT", "LIMIT_EXCEEDED", "OPERATION_ID_REUSED"].includes(error.reason);
  }

  getFinalError(lastError: GrantdError): GrantdError {
    const operationIds = this.#operations.map((operation) => String(operation.operation_id));
    return operationIds.length === 0 || this.#isFinal(lastError) ? lastError : new OutcomeUnknownError(operationIds, lastError);
  }
}
