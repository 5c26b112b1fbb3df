#!/usr/bin/env python3
"""Plays this machine's part in one soak on several machines, with new JVMs and empty disks.

Run it on every machine of --nodes and --hosts, with the same options but for --name. The first host
runs `soak`, and all end together, so a loop over rates stays in step. It uses ports 7400 to 7402, 7500
and 7600. CUTWATCH_CREDENTIAL must name the same credential everywhere.

    take-part.py --name db1 --nodes db1,db2,db3 --hosts app1,app2,app3 --results 6m -- --rate 6000000
"""
import argparse
import hashlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

NODE_PORT, AGENT_PORT, MEETING_PORT = 7400, 7500, 7600
PATIENCE_SECONDS = 300


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--name", required=True, help="this machine")
    parser.add_argument("--nodes", required=True, type=lambda names: names.split(","), help="the cluster's machines")
    parser.add_argument("--hosts", required=True, type=lambda names: names.split(","), help="the service's machines")
    parser.add_argument("--results", required=True, type=Path, help="a new directory for logs and figures")
    parser.add_argument("--cutwatch", default="cutwatch", help="the launcher")
    parser.add_argument("--shippers", default="2", help="for each of --hosts (default: 2)")
    parser.add_argument("--zones", type=int, help="deal --nodes out among this many zones (default: none)")
    parser.add_argument("--limit", type=int, default=240, help="seconds until the soak is stopped (default: 240)")
    parser.add_argument("--profile", action="store_true", help="also write where the time went, to profile.md")
    parser.add_argument("soak", nargs="*", help="options of `cutwatch soak`")
    options = parser.parse_args()
    if (options.nodes + options.hosts).count(options.name) != 1:
        parser.error("--name must be in either --nodes or --hosts")
    return options


def addresses(machines: list[str], port: int) -> str:
    return ",".join(f"{machine}:{port}" for machine in machines)


def connect(machine: str, port: int) -> socket.socket:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        with suppress(OSError):
            return socket.create_connection((machine, port), PATIENCE_SECONDS)
        time.sleep(0.2)
    sys.exit(f"nothing listens on {machine}:{port}")


@contextmanager
def running(command: list[str], output: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Standard error goes beside `output`, to a .log file. Its children end with it."""
    with output.open("ab") as out, output.with_suffix(".log").open("ab") as log:
        with subprocess.Popen(command, stdout=out, stderr=log, start_new_session=True) as process:
            try:
                yield process
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)


def start_servers(options: argparse.Namespace, stack: ExitStack) -> None:
    data = stack.enter_context(tempfile.TemporaryDirectory(prefix="cutwatch-", ignore_cleanup_errors=True))
    cluster = addresses(options.nodes, NODE_PORT)
    agent = ["soak-agent", "--listen", f"{options.name}:{AGENT_PORT}", "--cluster", cluster, "--dir", data]
    if options.name in options.nodes:
        node = ["node", "--init", "--listen", f"{options.name}:{NODE_PORT}", "--peers", cluster]
        node += ["--dir", f"{data}/node"]
        if options.zones:
            node += ["--zone", f"zone-{options.nodes.index(options.name) % options.zones}"]
        process = stack.enter_context(running([options.cutwatch, *node], options.results / "node.log"))
        (options.results / "node.pid").write_text(f"{process.pid}\n")
        agent += ["--measure-only"]
    else:
        agent += ["--shippers", options.shippers]
    stack.enter_context(running([options.cutwatch, *agent], options.results / "agent.log"))


def fingerprint(options: argparse.Namespace) -> bytes:
    """Tells this soak from an earlier one of the same first host, in which this machine has no part."""
    return hashlib.sha256(repr((options.nodes, options.hosts, options.soak)).encode()).digest()


def meet_leader(options: argparse.Namespace) -> socket.socket:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        leader = connect(options.hosts[0], MEETING_PORT)
        with suppress(ConnectionError):
            leader.sendall(fingerprint(options))
            if leader.recv(1):
                return leader
        leader.close()
        time.sleep(0.2)
    sys.exit("the first host never began this soak")


def meet_followers(options: argparse.Namespace, stack: ExitStack) -> list[socket.socket]:
    count = len(options.hosts + options.nodes) - 1
    expected = fingerprint(options)
    followers: list[socket.socket] = []
    with socket.create_server((options.name, MEETING_PORT), backlog=count) as meeting:
        meeting.settimeout(PATIENCE_SECONDS)
        while len(followers) < count:
            caller = meeting.accept()[0]
            if caller.recv(len(expected), socket.MSG_WAITALL) == expected:
                followers.append(stack.enter_context(caller))
            else:
                caller.close()
    return followers


def follow(options: argparse.Namespace, stack: ExitStack) -> int:
    leader = stack.enter_context(meet_leader(options))
    start_servers(options, stack)
    leader.settimeout(PATIENCE_SECONDS + options.limit)
    leader.recv(1)
    return 0


def await_cluster(options: argparse.Namespace) -> None:
    """A node answers before the cluster has formed, and `soak` would then measure that node alone."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    status = [options.cutwatch, "status", "--json", "--cluster", addresses(options.nodes, NODE_PORT)]
    while time.monotonic() < deadline:
        answer = subprocess.run(status, capture_output=True, check=False).stdout
        if sum(node["up"] for node in json.loads(answer or "{}").get("nodes", [])) == len(options.nodes):
            return
    sys.exit("the cluster did not form")


def lead(options: argparse.Namespace, stack: ExitStack) -> int:
    machines = options.hosts + options.nodes
    # No node starts until all machines are here, or it could meet a node of the run before.
    for follower in meet_followers(options, stack):
        follower.sendall(b"\n")
    start_servers(options, stack)
    for machine in machines:
        connect(machine, AGENT_PORT).close()
    await_cluster(options)
    soak = ["soak", "--cluster", addresses(options.nodes, NODE_PORT), "--agents", addresses(machines, AGENT_PORT)]
    soak += ["--profile", str(options.results / "profile.md")] if options.profile else []
    soak += ["--json", "--series", str(options.results / "series.csv"), *options.soak]
    process = stack.enter_context(running([options.cutwatch, *soak], options.results / "soak.json"))
    try:
        return process.wait(options.limit)
    except subprocess.TimeoutExpired:
        sys.exit(f"the soak was stopped after {options.limit} s")


def main() -> None:
    options = parse()
    options.results.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    with ExitStack() as stack:
        sys.exit((lead if options.name == options.hosts[0] else follow)(options, stack))


if __name__ == "__main__":
    main()
