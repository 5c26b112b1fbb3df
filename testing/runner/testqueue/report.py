"""Turns what the jobs wrote into verdicts, counts and costs."""

import re
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from .costs import Cost
from .jobs import Job
from .plans import class_of
from .scheduler import Ending

WANT_OF_A_TOOL = re.compile(r"Assumption failed.*(not on the PATH|installed|birth times)")
TRACE_LINES = 40


@dataclass
class Result:
    status: str
    kind: str
    millis: str
    test: str
    shown: str
    detail: str


@dataclass
class Failure:
    job: Job
    title: str
    detail: str
    rerun: str

    def __str__(self) -> str:
        output = self.job.files / "output"
        return f"FAILED {self.title}\n{self.detail}\n  its output: {output}\n  to run it again: {self.rerun}\n"


class Report:
    def __init__(self, rerun: str, tools_required: bool, show: Callable[[Failure], None]) -> None:
        self.rerun, self.tools_required, self.show = rerun, tools_required, show
        self.bytes_read: Counter[Job] = Counter()
        self.results: dict[Job, list[Result]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.failures: list[Failure] = []
        self.seconds: dict[str, float] = defaultdict(float)
        self.cpu_seconds: dict[str, float] = defaultdict(float)

    def follow(self, job: Job) -> None:
        """Takes the results that are new, so that a failure shows at once."""
        if not (job.files / "results").exists():
            return
        with (job.files / "results").open("rb") as file:
            file.seek(self.bytes_read[job])
            *lines, _unfinished = file.read().split(b"\n")
        for line in lines:
            self.bytes_read[job] += len(line) + 1
            result = Result(*line.decode(errors="replace").split("\t"))
            if result.status != "STARTED":
                self.results[job].append(result)
                self.count(job, result)

    def add(self, ending: Ending) -> bool:
        """Returns whether the job has passed."""
        job = ending.job
        self.follow(job)
        results = self.results.pop(job, [])
        self.measure(ending, results)
        # A container that did not succeed accounts for the tests in it.
        ended = {re.sub(r"/\[class-template-invocation:#\d+\]", "", each.test) for each in results}
        given_up = tuple(each.test + "/" for each in results if each.status != "SUCCESSFUL")
        missing = [test for test in job.tests if test not in ended and not test.startswith(given_up)]
        if ending.status != 0 or missing:
            how = "hung" if ending.hung else f"exited with {ending.status}"
            lines = (job.files / "output").read_text(errors="replace").splitlines()[-TRACE_LINES:]
            lines += [f"never ran to its end: {method_of(test)}" for test in missing[:10]]
            rerun = f"{self.rerun} {' '.join(each.simple for each in job.classes)}" if job.classes else job.name
            self.fail(job, f"{job.name}: {how}", lines, rerun)
        return all(failure.job is not job for failure in self.failures)

    def count(self, job: Job, result: Result) -> None:
        left_out = result.status in ("SKIPPED", "ABORTED")
        if result.status == "FAILED" or (left_out and self.tools_required and WANT_OF_A_TOOL.search(result.detail)):
            title = f"{method_of(result.test)} {result.shown}" + (": skipped for want of a tool" if left_out else "")
            lines = [line for line in result.detail.split("\f") if not re.match(r" at (org\.junit|java\.base)", line)]
            self.fail(job, title, lines[:TRACE_LINES], f"{self.rerun} {method_of(result.test)}")
        elif left_out:
            self.counts["skipped"] += max(1, sum(test.startswith(result.test + "/") for test in job.tests))
        elif result.kind == "test":
            self.counts["passed"] += 1

    def fail(self, job: Job, title: str, lines: list[str], rerun: str) -> None:
        detail = "\n".join(f"    {line[:500]}" for line in lines)
        self.failures.append(Failure(job, title, detail, rerun))
        self.show(self.failures[-1])

    def measure(self, ending: Ending, results: list[Result]) -> None:
        job = ending.job
        seconds = {job.name: ending.seconds} if not job.classes else {}
        # The classes of a seeded job share its threads, so they have no time of their own.
        for each in job.classes if job.cores else []:
            own = (result for result in results if result.test.endswith(f":{each.qualified}]"))
            seconds[each.name] = sum(int(result.millis) for result in own) / 1000
        for name, taken in seconds.items():
            self.seconds[name] += taken
            self.cpu_seconds[name] += taken * ending.cpu_seconds / ending.seconds

    def costs(self) -> dict[str, Cost]:
        return {name: Cost(taken, self.cpu_seconds[name] / max(taken, 0.001)) for name, taken in self.seconds.items()}

    def totals(self) -> str:
        return f"{self.counts['passed']} passed, {len(self.failures)} failed, {self.counts['skipped']} skipped"


def method_of(test: str) -> str:
    method = re.search(r"\[(?:method|test-template|test-factory):(\w+)", test)
    return class_of(test).rpartition(".")[2] + (f"#{method[1]}" if method else "")
