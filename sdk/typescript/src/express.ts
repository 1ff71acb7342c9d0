import type { ServerResponse } from "node:http";
import type { Client } from "./client.js";
import { DeniedError, GrantdError } from "./errors.js";
import type { CheckRequest, CheckResponse } from "./messages.js";
import { guardOutput } from "./output.js";
import { Session, SessionPoller } from "./session.js";

/** The part of Express's Response that the middleware uses, so that the package does not depend on Express. */
interface ExpressResponse extends Pick<ServerResponse, "headersSent" | "writableFinished" | "req"> {
  locals: Record<string, unknown>;
  sendStatus(status: number): unknown;
  once(event: "close", listener: () => void): unknown;
}

/** Returns the status for the failure of a check, and logs one that is not the user's fault. */
function getStatus(error: GrantdError): number {
  if (error instanceof DeniedError || error.code === "INVALID_ARGUMENT") {
    return 403;
  }
  console.warn("grantd cannot decide:", error.message);
  return 503;
}

/** Another middleware can have answered during the check, for example after a timeout. A second response would throw. */
function refuseRequest(response: ExpressResponse, status: number): void {
  if (!response.headersSent) {
    response.sendStatus(status);
  }
}

/** Sends no status, because the handler's own response would then throw. Its writes to a destroyed socket do not. */
function abortResponse({ req: { socket, httpVersion } }: ExpressResponse): void {
  try {
    // In HTTP/1.0, a normal close ends a complete body.
    httpVersion === "1.0" ? socket.resetAndDestroy() : socket.destroy();
  } catch {
    socket.destroy(); // Only plain TCP has a reset.
  }
}

function guardResponse(
  response: ExpressResponse,
  poller: SessionPoller,
  check: CheckRequest,
  decision: CheckResponse,
  sentAt: number,
): void {
  const { socket } = response.req;
  if (response.writableFinished || socket.destroyed) {
    return;
  }
  const session = new Session(check, () => abortResponse(response));
  const releaseOutput = guardOutput(socket, session);
  const stopChecks = () => {
    releaseOutput();
    poller.removeSession(session);
    socket.off?.("close", stopChecks);
  };
  // The response of a pipelined request or of a WebSocket has no socket of its own, and is not closed with the request's.
  // An adapter without a server, such as one for serverless functions, can have a socket without events.
  socket.once?.("close", stopChecks);
  response.once("close", stopChecks);
  session.acceptAllow(decision, sentAt);
  poller.addSession(session);
}

/**
 * Returns Express middleware that passes a request on only if its check allows, and closes its connection when that access ends.
 * getCheck returns the check of a request, or undefined if its user is not authenticated. Handlers find the CheckResponse in
 * response.locals.grantdDecision.
 */
export function createMiddleware<Request>(
  client: Client,
  getCheck: (request: Request) => CheckRequest | undefined | Promise<CheckRequest | undefined>,
) {
  const poller = new SessionPoller(client);
  return async <Response extends ExpressResponse>(request: Request, response: Response, next: (error?: unknown) => void): Promise<void> => {
    try {
      const check = await getCheck(request);
      if (!check) {
        refuseRequest(response, 401);
        return;
      }
      const sentAt = performance.now();
      const decision = await client.requireAccess(check);
      response.locals.grantdDecision = decision;
      guardResponse(response, poller, check, decision, sentAt);
    } catch (error) {
      if (error instanceof GrantdError) {
        refuseRequest(response, getStatus(error));
      } else {
        // Express continues with the request if the argument is undefined or "route".
        next(error instanceof Error ? error : new Error("getCheck has failed", { cause: error }));
      }
      return;
    }
    next();
  };
}
