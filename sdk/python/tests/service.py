"""The service that test/sdk drives. Usage: service.py PORT ADDRESS"""

import asyncio
import sys
from collections.abc import AsyncIterator, Iterator

import uvicorn
from starlette.applications import Starlette
from starlette.datastructures import Headers
from starlette.requests import Request
from starlette.responses import JSONResponse, PlainTextResponse, Response, StreamingResponse
from starlette.routing import Route

import grantd
from grantd.asgi import GrantdMiddleware, Scope
from grantd.messages import CheckRequest


def get_check(scope: Scope) -> CheckRequest | None:
    subject = Headers(scope=scope).get("X-Subject")
    return None if subject is None else {"subject": subject, "action": "read", "resource": scope["path"][1:]}


def read_report(request: Request) -> Response:
    return PlainTextResponse(request.scope["grantd.decision"]["grant_id"])


def stream_report(_: Request) -> Response:
    async def generate_lines() -> AsyncIterator[str]:
        while True:
            yield "line\n"
            await asyncio.sleep(0.02)

    return StreamingResponse(generate_lines())


async def call_method(request: Request) -> Response:
    call = await request.json()
    with grantd.Client(call["address"], check_timeout=call["timeout"], call_timeout=call["timeout"], token=call.get("token")) as client:
        try:
            result = await asyncio.to_thread(getattr(client, call["method"]), **call["request"])
            if call["method"] == "advance_time":
                result = result.isoformat()
            return JSONResponse({"result": list(result) if isinstance(result, Iterator) else result})
        except grantd.OutcomeUnknownError as error:
            return JSONResponse({"error": "OutcomeUnknown", "reason": error.reason, "operation_ids": error.operation_ids})
        except grantd.UnavailableError as error:
            return JSONResponse({"error": "Unavailable", "reason": error.reason})
        except grantd.GrantdError as error:
            return JSONResponse({"error": type(error).__name__.removesuffix("Error"), "reason": error.reason})


routes = [
    Route("/call", call_method, methods=["POST"]),
    Route("/reports/stream", stream_report),
    Route("/reports/{name:path}", read_report),
]
app = Starlette(routes=routes)
app.add_middleware(GrantdMiddleware, client=grantd.Client(sys.argv[2]), get_check=get_check, public_paths=["/call"])
uvicorn.run(app, host="127.0.0.1", port=int(sys.argv[1]), log_level="warning")
