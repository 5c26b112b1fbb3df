"""Divides the tests among JVMs."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from .costs import UNKNOWN, Cost
from .plans import ROOT, Plan, TestClass

# Its tests only compute, on every core that they get.
SEEDED_MODULE = "testing/simulation"
# Classes this short share a JVM, since starting one costs as much.
SHORT_SECONDS = 4
BATCH_SECONDS = 15
# A longer class is divided by its methods.
PART_SECONDS = 90
MOST_CORES = 4
# The product sizes its pools by the cores that it sees. A recorded cost must not change what is tested.
SAME_THREADS = [f"-XX:ActiveProcessorCount={MOST_CORES}"]


@dataclass(eq=False)
class Job:
    name: str
    seconds: float  # expected
    cores: int  # of its own. With none, it runs on all of them whenever they are idle.
    classes: list[TestClass] = field(default_factory=list)  # none for a script
    command: list[str] = field(default_factory=list)
    directory: Path = ROOT
    environment: dict[str, str] | None = None
    files: Path = Path()

    @property
    def tests(self) -> list[str]:
        return [test for each in self.classes for test in each.tests]

    def prepare(self, files: Path, all_cores: int) -> None:
        self.files = files
        files.mkdir()
        if not self.classes:
            return
        plan = self.classes[0].plan
        (files / "tests").write_text("\n".join(self.tests), encoding="utf-8")
        self.directory = ROOT / plan.module
        self.environment = plan.environment()
        flags = plan.read("flags").splitlines() + (SAME_THREADS if self.cores else seeded_flags(all_cores))
        self.command = [plan.read("java"), "-ea", *flags, "-cp", plan.read("classpath"), "io.cutwatch.runner.Worker"]
        self.command += [str(plan.directory / "properties"), str(files / "tests"), str(files / "results")]


def seeded_flags(cores: int) -> list[str]:
    """Each thread has a seed's garbage and its live world. Pauses do not matter."""
    heap = 2048 + 256 * cores
    return [f"-Xmx{heap}m", f"-Xmn{heap // 2}m", "-XX:+UseParallelGC", "-XX:+UseTransparentHugePages"]


def script(path: str, costs: dict[str, Cost]) -> Job:
    return Job(path, costs.get(path, UNKNOWN).seconds, MOST_CORES, command=[str(ROOT / path)])


def cores_for(cost: Cost) -> int:
    """Over twice as many as it keeps busy, and two at least, so that races can happen."""
    return max(2, min(MOST_CORES, int(2 * cost.busy_cores) + 1))


def divide(classes: list[TestClass], costs: dict[str, Cost]) -> list[Job]:
    jobs: list[Job] = []
    seeded: dict[tuple[Plan, str], list[TestClass]] = defaultdict(list)
    batches: dict[Plan, Job] = {}
    for each in classes:
        cost = costs.get(each.name, UNKNOWN)
        if each.plan.module == SEEDED_MODULE:
            seeded[each.plan, each.qualified.rpartition(".")[0]].append(each)
        elif cost.seconds >= SHORT_SECONDS:
            jobs += parts(each, cost)
        else:
            batch = batches.get(each.plan)
            if batch is None or batch.seconds > BATCH_SECONDS:
                batch = batches[each.plan] = Job(f"{each.name} and other short ones", 1, 2)
                jobs.append(batch)
            batch.classes.append(each)
            batch.seconds += cost.seconds
    # One JVM for each package, since compiling the product again would cost more than most classes.
    return jobs + [Job(f"{SEEDED_MODULE}:{package}", 0, 0, members) for (_, package), members in seeded.items()]


def parts(whole: TestClass, cost: Cost) -> list[Job]:
    count = min(len(whole.tests), math.ceil(cost.seconds / PART_SECONDS))
    return [
        Job(
            whole.name + (f" ({part + 1} of {count})" if count > 1 else ""),
            cost.seconds / count,
            cores_for(cost),
            [whole.only(whole.tests[part::count])],
        )
        for part in range(count)
    ]
