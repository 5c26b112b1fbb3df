"""Picks tests by name, or by what has changed."""

import re
import subprocess
import sys
from pathlib import Path

from .costs import Cost
from .jobs import SEEDED_MODULE, cores_for
from .plans import ROOT, TestClass, all_modules
from .report import method_of

# With the build, that stays under three minutes.
CHANGED_SECONDS = 110
# A new class, or the quick tests of a seeded one.
UNRECORDED = Cost(12, 1)


def git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True).splitlines()


def module_of(path: str) -> str | None:
    return next((module for module in all_modules() if path.startswith(module + "/")), None)


def modules_named(names: list[str]) -> list[str]:
    modules = set()
    for name in names:
        source = f"src/test/java/**/{name.partition('#')[0]}.java"
        found = [each for each in all_modules() if each == name.rstrip("/") or any((ROOT / each).glob(source))]
        if not found:
            sys.exit(f"testing/run: {name} is neither a module's directory nor a test class")
        modules.update(found)
    return sorted(modules)


def named(classes: list[TestClass], names: list[str]) -> list[TestClass]:
    def names_of(each: TestClass, test: str) -> set[str]:
        return {each.plan.module, each.plan.module + "/", each.simple, method_of(test)}

    unused = set(names).difference(*(names_of(each, test) for each in classes for test in each.tests))
    if unused:
        sys.exit(f"testing/run: {', '.join(sorted(unused))} names no test. Those that need root run only with --all.")
    picked = (each.only(test for test in each.tests if names_of(each, test) & set(names)) for each in classes)
    return [each for each in picked if each.tests]


def changed_files(base: str) -> list[str]:
    return git("diff", "--name-only", "--merge-base", base) + git("ls-files", "--others", "--exclude-standard")


def nearest(classes: list[TestClass], files: list[str], costs: dict[str, Cost], cores: int) -> list[TestClass]:
    """The changed tests, and as many of the others that a change can reach as fit the time, the nearest first."""
    stems = {Path(file).stem for file in files if file.endswith(".java")}
    modules = {module for file in files if (module := module_of(file))}
    built = tuple(f"{ROOT / module}/target/" for module in modules)

    def distance(each: TestClass) -> int | None:
        if not any(path in each.plan.read("classpath") for path in built):
            return None
        source = f"{each.plan.module}/src/test/java/{each.qualified.replace('.', '/')}.java"
        if source in files:
            return 0
        if (ROOT / source).exists() and stems & set(re.findall(r"\w+", (ROOT / source).read_text())):
            return 1
        return 2 if each.plan.module in modules else 3

    def cost(each: TestClass) -> Cost:
        return costs.get(each.name, UNRECORDED)

    reached = [(far, each) for each in classes if (far := distance(each)) is not None]
    picked, room = [], CHANGED_SECONDS * cores * 0.8
    for far, each in sorted(reached, key=lambda pair: (pair[0], cost(pair[1]).seconds)):
        if each.plan.module == SEEDED_MODULE and far > 0:
            each = each.only(test for test in each.tests if test not in each.slow)
        core_seconds = cost(each).seconds * cores_for(cost(each)) if each.tests else 0
        if far == 0 or (cost(each).seconds < CHANGED_SECONDS and core_seconds < room):
            picked.append(each)
            room -= core_seconds
    picked = [each for each in picked if each.tests]
    print(f"The change can reach {len(reached)} classes. Running the nearest {len(picked)}.")
    return picked
