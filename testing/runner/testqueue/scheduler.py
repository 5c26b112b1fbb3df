"""Runs jobs, the longest first, each on cores and in a network of its own."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .jobs import Job

# A job has hung if no test of it starts or ends for this long. Tests have shorter limits of their own.
HANG_SECONDS = 20 * 60
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


@dataclass
class Ending:
    job: Job
    status: int
    hung: bool
    seconds: float
    cpu_seconds: float


class Running:
    def __init__(self, job: Job, cores: list[int], prefix: list[str]) -> None:
        def confine() -> None:
            os.setpgid(0, 0)
            os.sched_setaffinity(0, cores)
            if not job.cores:
                os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
            # A shell's background job ignores these, and tests send them.
            for each in (signal.SIGINT, signal.SIGQUIT, signal.SIGHUP):
                signal.signal(each, signal.SIG_DFL)

        self.job, self.cores, self.hung = job, cores, False
        self.start = self.progressed = time.monotonic()
        self.progress = 0
        with (job.files / "output").open("w") as output:
            self.process = subprocess.Popen(
                prefix + job.command,
                cwd=job.directory,
                env=job.environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                preexec_fn=confine,
            )

    def poll(self) -> Ending | None:
        pid, status, usage = os.wait4(self.process.pid, os.WNOHANG)
        if pid == 0:
            self.end_if_hung()
            return None
        self.process.returncode = os.waitstatus_to_exitcode(status)
        self.send(signal.SIGKILL)  # to whatever it left behind
        seconds = time.monotonic() - self.start
        return Ending(self.job, self.process.returncode, self.hung, seconds, usage.ru_utime + usage.ru_stime)

    def end_if_hung(self) -> None:
        progress = self.read_progress()
        if progress != self.progress:
            self.progress, self.progressed = progress, time.monotonic()
        elif time.monotonic() - self.progressed > HANG_SECONDS and not self.hung:
            self.hung = True
            os.kill(self.process.pid, signal.SIGQUIT)  # A JVM prints its threads.
            time.sleep(2)
            self.send(signal.SIGKILL)

    def read_progress(self) -> int:
        """Seeds wait for idle cores, so whole minutes of CPU are their progress. `WorkLimit` ends one that spins."""
        if not self.job.cores:
            with open(f"/proc/{self.process.pid}/stat") as stat:
                return int(stat.read().rpartition(")")[2].split()[11]) // (60 * os.sysconf("SC_CLK_TCK"))
        written = self.job.files / ("results" if self.job.classes else "output")
        return written.stat().st_size if written.exists() else 0

    def send(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)


def run(jobs: list[Job], cores: list[int], follow: Callable[[Job], None]) -> Iterator[Ending]:
    # Only root may make a network. Without one, two tests can pick the same free port.
    network = OWN_NETWORK if subprocess.call([*OWN_NETWORK, "true"], stderr=subprocess.DEVNULL) == 0 else []
    waiting = sorted((job for job in jobs if job.cores), key=lambda job: -job.seconds)
    free = list(cores)
    running = [Running(job, cores, []) for job in jobs if not job.cores]
    try:
        while waiting or running:
            while waiting and len(free) >= min(waiting[0].cores, len(cores)):
                job = waiting.pop(0)
                # Scripts download things.
                running.append(Running(job, free[: job.cores], network if job.classes else []))
                del free[: job.cores]
            time.sleep(0.1)
            for each in list(running):
                if ending := each.poll():
                    running.remove(each)
                    free += each.cores if each.job.cores else []
                    yield ending
                else:
                    follow(each.job)
    finally:
        for each in running:
            each.send(signal.SIGKILL)
