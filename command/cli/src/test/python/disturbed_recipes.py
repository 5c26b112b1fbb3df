"""Makes the calls of every recipe, on both sides of a disturbance. Every message is stamped.

Arguments: kill, restart, fork or thread; and correct or broken. Before the disturbance, the processes exchange
heartbeats until the driver's standard input ends.
"""

import json
import os
import select
import subprocess
import sys
import threading
import time

import cutwatch

LONGER_THAN_AN_OUTAGE_SECONDS = 7
HEARTBEAT_SECONDS = 0.05
KEYED_FLAGS = "lock settled accepted committed voted paid shipping acked serving started finished waits".split()


class Service:
    """One life of a process, which does what its standard input says."""

    def __init__(self, name: str) -> None:
        self.probe = cutwatch.open_probe(name)
        for flag in "primary", "leader":
            self.probe.flag(flag)
        for flag in KEYED_FLAGS:
            self.probe.keyed_flag(flag)

    def serve(self) -> None:
        while line := sys.stdin.readline():
            stamp, call, arguments = json.loads(line)
            self.probe.accept_text(stamp)
            getattr(self, call)(*arguments)
            if call in ("fork", "thread"):
                return
            self.answer()

    def answer(self) -> None:
        print(self.probe.stamp_text(), flush=True)

    def take_over(self) -> None:
        self.answer()
        self.serve()

    def fork(self) -> None:
        if os.fork() == 0:
            self.take_over()
        else:
            os.wait()

    def thread(self) -> None:
        successor = threading.Thread(target=self.take_over)
        successor.start()
        successor.join()

    def set(self, flag: str, value: bool) -> None:
        self.probe.flag(flag).set(value)

    def wait(self, waiter: str, holder: str, value: bool) -> None:
        self.probe.keyed_flag("waits").set(cutwatch.key_of(waiter, holder), value)

    def beat(self) -> None:
        pass

    def lead(self) -> None:
        self.set("leader", True)
        self.hold = self.probe.keyed_flag("lock").hold("acct")

    def step_down(self) -> None:
        self.hold.close()
        self.set("leader", False)

    def record(self, subject: str, payment: str, token: int, version: int, choice: str) -> None:
        self.mark("settled", payment)
        self.mark("accepted", subject, token, version)
        self.mark("committed", subject, choice)
        self.mark("voted", subject, choice)

    def mark(self, flag: str, *parts: str | int) -> None:
        self.probe.keyed_flag(flag).mark(cutwatch.key_of(*parts))


class Remote:
    """The driver's end of a service."""

    def __init__(self, driver: cutwatch.Probe, name: str) -> None:
        self.driver = driver
        self.name = name
        self.start()

    def start(self) -> None:
        self.process = subprocess.Popen(
            [sys.executable, __file__, "serve", self.name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        assert self.process.stdin and self.process.stdout
        self.requests, self.answers = self.process.stdin, self.process.stdout

    def ask(self, call: str, *arguments: object) -> None:
        print(json.dumps([self.driver.stamp_text(), call, arguments]), file=self.requests, flush=True)
        self.driver.accept_text(self.answers.readline().strip())

    def stop(self) -> int:
        self.requests.close()
        return self.process.wait()

    def disturb(self, how: str) -> None:
        if how in ("fork", "thread"):
            self.ask(how)
            return
        if how == "kill":
            self.process.kill()
        self.stop()
        self.start()
        # Its answer orders the death, however late the shipper sees that.
        self.ask("set", "primary", False)


def drive(how: str, broken: bool) -> None:
    driver = cutwatch.open_probe("driver")
    services = [Remote(driver, name) for name in ("worker-1", "worker-2", "db-1", "db-2", "billing", "depot")]
    first, second, primary, standby, billing, depot = services
    dies = how in ("kill", "restart")

    for subject in "same", "other":
        first.ask("record", subject, subject, 2, 1, "x")
    billing.ask("mark", "paid", "early")
    first.ask("mark", "acked", "profile", 2)
    first.ask("mark", "started", "early")
    second.ask("mark", "finished", "early")
    first.ask("lead")
    primary.ask("set", "primary", True)
    primary.ask("wait", "t1", "t2", True)
    standby.ask("wait", "t2", "t3", True)
    driver.flag("testing").set(True)
    print("waiting for the end of input", file=sys.stderr, flush=True)
    while not select.select([sys.stdin], [], [], HEARTBEAT_SECONDS)[0]:
        driver.flag("beat").mark()
        for service in services:
            service.ask("beat")
    if dies:
        standby.ask("set", "primary", not broken)
    else:
        first.ask("step_down")
        primary.ask("wait", "t1", "t2", False)
        primary.ask("set", "primary", not broken)

    first.ask("mark", "started", "late")
    first.disturb(how)
    if not broken:
        first.ask("mark", "finished", "late")
    primary.disturb(how)
    primary.ask("wait", "t1", "t2", broken)
    standby.ask("wait", "t3", "t1", True)
    billing.disturb(how)
    depot.ask("mark", "shipping", "early")
    if broken:
        depot.ask("mark", "shipping", "late")
    standby.ask("mark", "serving", "profile", 1 if broken else 2)

    second.ask("lead")
    if not broken:
        second.ask("step_down")
    first.ask("lead")
    for subject, worker in ("same", first), ("other", second):
        if broken:
            worker.ask("record", subject, subject, 1, 2, "y")
        else:
            worker.ask("record", subject, "next-" + subject, 3, 2, "x")
    time.sleep(LONGER_THAN_AN_OUTAGE_SECONDS)
    driver.flag("testing").set(False)
    statuses = [service.stop() for service in services]
    sys.exit(any(statuses))


if __name__ == "__main__":
    if sys.argv[1] == "serve":
        Service(sys.argv[2]).serve()
    else:
        drive(sys.argv[1], sys.argv[2] == "broken")
