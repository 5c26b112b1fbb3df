"""Builds the project, and learns from Surefire which tests there are and how each is run."""

import os
import re
import shutil
import subprocess
import sys
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
RUNNER = ROOT / "testing/runner"
ARCHIVE = "command/archive"
PLANS_VARIABLE = "CUTWATCH_TEST_PLANS"


@dataclass(frozen=True)
class Plan:
    """One execution of Surefire. A module has several if it tests several versions of a library."""

    directory: Path
    module: str
    ordinal: int

    def read(self, name: str) -> str:
        return (self.directory / name).read_text(encoding="utf-8")

    def environment(self) -> dict[str, str]:
        added = dict(each.split("=", 1) for each in self.read("environment").split("\0") if each)
        del added[PLANS_VARIABLE]
        return {**os.environ, **added}


@dataclass
class TestClass:
    plan: Plan
    qualified: str
    tests: list[str]  # JUnit's unique ids
    slow: set[str] = field(default_factory=set)

    def only(self, tests: Iterable[str]) -> "TestClass":
        return TestClass(self.plan, self.qualified, list(tests), self.slow)

    @property
    def simple(self) -> str:
        return self.qualified.rpartition(".")[2]

    @property
    def name(self) -> str:
        again = f"#{self.plan.ordinal}" if self.plan.ordinal > 1 and not self.simple.endswith("IT") else ""
        return f"{self.plan.module}:{self.qualified.removeprefix('io.cutwatch.')}{again}"


def class_of(test: str) -> str:
    found = re.search(r"\[class(?:-template)?:([^\]]+)\]", test)
    return found[1] if found else ""


def all_modules() -> list[str]:
    return re.findall(r"<module>(.+?)</module>", (ROOT / "pom.xml").read_text())


def build(modules: list[str], options: list[str], clean: bool, offline: bool, out: Path) -> list[TestClass]:
    """Builds these modules, or all, and returns their tests and those of what they use."""
    plans = out / "plans"
    plans.mkdir()
    (out / "inherited").write_text("".join(f"{name}\n" for name in os.environ if not name.startswith("CUTWATCH_")))
    common = ["--offline"] * offline
    if clean:
        maven([*common, "clean"], {}, out)
    maven([*common, "-pl", "testing/runner", "compile"], {}, out)
    # A copy, since the build below, or a later one, may compile the runner again.
    subprocess.run(["cp", "-R", RUNNER / "target/classes", out / "runner"], check=True)
    if shutil.which("npm"):  # Here, since tests have no network.
        subprocess.run([ROOT / "clients/node/test/install"], check=True)
    chosen = ["-pl", ",".join(modules), "-am"] if modules else []
    if modules and ARCHIVE not in modules:
        chosen += ["-Dmaven.javadoc.skip", "-Dmaven.source.skip"]
    planning = ["-DforkCount=1", f"-Dmaven.test.additionalClasspath={out / 'runner'}"]
    maven([*common, "-T", "1C", *chosen, *planning, *options, "verify"], {PLANS_VARIABLE: str(plans)}, out)
    return read(plans)


def maven(arguments: list[str], variables: dict[str, str], out: Path) -> None:
    log = out / "build.log"
    with log.open("a") as output:
        command = ["mvn", "-B", "--no-transfer-progress", *arguments]
        status = subprocess.call(command, cwd=ROOT, env={**os.environ, **variables}, stdout=output, stderr=output)
    if status != 0:
        lines = log.read_text(errors="replace").splitlines()
        print("\n".join([line for line in lines if not line.startswith("[INFO]")][-80:]))
        print(f"The build failed. {log} has its output.\n\n0 passed, 1 failed, 0 skipped")
        sys.exit(1)


def read(plans: Path) -> list[TestClass]:
    classes: list[TestClass] = []
    executions: Counter[str] = Counter()
    for directory in sorted(plans.iterdir()):
        module = str(Path((directory / "directory").read_text()).resolve().relative_to(ROOT))
        executions[module] += 1
        plan = Plan(directory, module, executions[module])
        by_name: dict[str, TestClass] = {}
        for line in dict.fromkeys(plan.read("tests").splitlines()):
            test, *tags = line.split("\t")
            owner = by_name.setdefault(class_of(test), TestClass(plan, class_of(test), []))
            owner.tests.append(test)
            if "slow" in tags:
                owner.slow.add(test)
        classes += by_name.values()
    return classes
