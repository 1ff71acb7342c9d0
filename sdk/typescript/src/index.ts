export { Client, type ClientOptions } from "./client.js";
export { DeniedError, GrantdError, OutcomeUnknownError, RefusedError, UnavailableError } from "./errors.js";
export { createMiddleware } from "./express.js";
export type * from "./messages.js";
export { newOperationId } from "./writes.js";
