#!/usr/bin/env python3
"""Times explanations and the page's calls: time-explain.py HOST:PORT RUN

It asks about up to 50 detections spread over the run, and about each watch that has none. The first
explanation is timed on its own, since it may have to open the run's checkpoint.
"""
import json
import statistics
import sys
import time
import urllib.parse
import urllib.request
from collections.abc import Iterable, Mapping

node, run = sys.argv[1:]
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get(path: str, **query: object) -> bytes:
    url = f"http://{node}/api/{path}?{urllib.parse.urlencode({'run': run, **query})}"
    with opener.open(url) as response:
        return bytes(response.read())


def measure(name: str, path: str, queries: Iterable[Mapping[str, object]]) -> None:
    times, sizes = [], []
    for query in queries:
        start = time.perf_counter()
        sizes.append(len(get(path, **query)))
        times.append(1000 * (time.perf_counter() - start))
    if times:
        median, size = statistics.median(times), max(sizes) / 1024
        print(f"{name:24}{len(times):5}{median:11.1f}{max(times):10.1f}{size:14.1f}")


report = json.loads(get("report", limit=0))
total = report["last_sequence"]
numbers = [1 + i * (total - 1) // 49 for i in range(50)] if total else []
unheld = [watch["name"] for watch in report["watches"] if not watch["detection_count"]]
print(f"{total} detections\n{'':24}calls  median ms  worst ms  largest KiB")
measure("first explanation", "explain", [{"detection": n} for n in numbers[:1]])
measure("explain a detection", "explain", [{"detection": n, "format": "outline"} for n in numbers])
measure("export to ShiViz", "explain", [{"detection": n, "format": "shiviz"} for n in numbers])
measure("explain a watch", "explain", [{"watch": name, "format": "outline"} for name in unheld] * 3)
measure("a page of detections", "headlines", [{"skip": n - 1, "limit": 10} for n in numbers])
measure("verdicts", "report", [{"limit": 0}] * 20)
measure("status", "status", [{}] * 20)
