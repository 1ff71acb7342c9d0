import type { Client } from "./client.js";
import { DeniedError, GrantdError } from "./errors.js";
import type { CheckRequest } from "./messages.js";

/** The part of Express's Response that the middleware uses, so that the package does not depend on Express. */
interface ExpressResponse {
  locals: Record<string, unknown>;
  sendStatus(status: number): unknown;
}

/**
 * Returns Express middleware that passes a request on only if its check allows. getCheck returns the check of
 * a request, or undefined if its user is not authenticated. Handlers find the CheckResponse in response.locals.grantdDecision.
 */
export function createMiddleware<Request>(
  client: Client,
  getCheck: (request: Request) => CheckRequest | undefined | Promise<CheckRequest | undefined>,
) {
  return async <Response extends ExpressResponse>(request: Request, response: Response, next: (error?: unknown) => void): Promise<void> => {
    try {
      const check = await getCheck(request);
      if (!check) {
        response.sendStatus(401);
        return;
      }
      response.locals.grantdDecision = await client.requireAccess(check);
    } catch (error) {
      if (error instanceof DeniedError || (error instanceof GrantdError && error.code === "INVALID_ARGUMENT")) {
        response.sendStatus(403);
      } else if (error instanceof GrantdError) {
        console.warn("grantd cannot decide:", error.message);
        response.sendStatus(503);
      } else {
        // Express continues with the request if the argument is undefined or "route".
        next(error instanceof Error ? error : new Error("getCheck has failed", { cause: error }));
      }
      return;
    }
    next();
  };
}
