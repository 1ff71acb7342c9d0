"""Prints the median microseconds of a bare HTTP check and of one through the SDK. Usage: benchmark.py PORT SUBJECT"""

import http.client
import json
import statistics
import sys
import time

import grantd

connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
client = grantd.Client(f"http://127.0.0.1:{sys.argv[1]}")


def check_bare() -> bool:
    body = json.dumps({"subject": sys.argv[2], "action": "read", "resource": "reports/q1"}).encode()
    connection.request("POST", "/v1/check", body, {"Content-Type": "application/json"})
    return json.load(connection.getresponse())["allowed"] is True


def check_with_sdk() -> bool:
    return client.check(subject=sys.argv[2], action="read", resource="reports/q1")["allowed"]


durations: tuple[list[float], list[float]] = [], []
for iteration in range(40_000):
    variant = iteration // 100 % 2
    start = time.perf_counter()
    assert (check_bare, check_with_sdk)[variant]()
    durations[variant].append((time.perf_counter() - start) * 1e6)
print(*(statistics.median(samples[10_000:]) for samples in durations))
