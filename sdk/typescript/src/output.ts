import type { Writable } from "node:stream";
import type { Session } from "./session.js";

const sessionsBySocket = new WeakMap<Writable, Set<Session>>();

/**
 * Delays each write to socket until session has a recent allow, and returns a function that ends this. To the response,
 * the delay looks like a slow network. Corking would not do, because the end of a response uncorks its socket.
 */
export function guardOutput(socket: Writable, session: Session): () => void {
  const sessions = sessionsBySocket.get(socket) ?? interceptWrites(socket);
  sessions.add(session);
  return () => sessions.delete(session);
}

function interceptWrites(socket: Writable): Set<Session> {
  const sessions = new Set<Session>();
  sessionsBySocket.set(socket, sessions);
  for (const name of ["_write", "_writev"] as const) {
    const write = socket[name];
    if (write) {
      socket[name] = (...writeArguments: unknown[]) => {
        const continueWrite = () => Reflect.apply(write, socket, writeArguments);
        const waits = [...sessions].flatMap((session) => session.waitForRecentAllow() ?? []);
        if (waits.length === 0) {
          continueWrite();
        } else {
          // A session that ends has destroyed the socket by then, so that the write fails.
          Promise.all(waits).then(continueWrite);
        }
      };
    }
  }
  return sessions;
}
