"""An HTTP service that asks a grantd agent before it answers. docs/tutorial.md runs it.

Usage: reports.py SOCKET PORT

It trusts the header X-User. A real service takes the user from its own authentication.
"""

import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from grantd import Client, GrantdError

REPORTS = {"reports/q1": "Revenue rose by 4%.", "reports/q2": "Revenue fell by 1%."}


def read_report(agent: Client, user: str, resource: str) -> tuple[int, str]:
    """Returns the HTTP status and the body."""
    if resource not in REPORTS:
        return 404, "no such report"
    try:
        decision = agent.check(subject=f"user:{user}", action="read", resource=resource)
    except GrantdError as error:
        return 503, f"cannot decide: {error}"
    if not decision["allowed"]:
        return 403, f"denied: {decision['reason']}"
    return 200, REPORTS[resource]


def serve_reports(agent: Client, port: int) -> None:
    class ReportHandler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, body = read_report(agent, self.headers.get("X-User", "anonymous"), self.path.removeprefix("/"))
            self.send_response(status)
            self.send_header("Content-Type", "text/plain; charset=utf-8")
            self.end_headers()
            self.wfile.write(f"{body}\n".encode())

    ThreadingHTTPServer(("127.0.0.1", port), ReportHandler).serve_forever()


if __name__ == "__main__":
    if len(sys.argv) != 3 or not sys.argv[2].isdecimal():
        sys.exit(__doc__)
    serve_reports(Client(sys.argv[1]), int(sys.argv[2]))
