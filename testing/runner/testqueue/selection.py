"""Picks tests by name, or by what has changed."""

import re
import subprocess
import sys
from pathlib import Path

from .costs import Cost
from .jobs import SEEDED_MODULE, cores_for
from .plans import ARCHIVE, ROOT, TestClass, all_modules
from .report import method_of

# Costs are estimates, and cores stand idle at the end.
USABLE_SHARE = 0.7
# A new class, or the quick tests of a seeded one.
UNRECORDED = Cost(8, 1)
TESTED_BY = {f"clients/{language}": "clients/probe" for language in ["python", "go", "node"]} | {
    "deploy": "command/cli"
}


def git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True).splitlines()


def module_of(path: str) -> str:
    """The module whose tests cover this file. The archive's check the links of all pages."""
    owners = {**{module: module for module in all_modules()}, **TESTED_BY}
    return next((module for directory, module in owners.items() if path.startswith(directory + "/")), ARCHIVE)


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


def modules_to_build(files: list[str]) -> list[str]:
    """Packing the archive takes long, so it is left out unless it has changed."""
    return [module for module in all_modules() if module != ARCHIVE or ARCHIVE in map(module_of, files)]


def nearest(
    classes: list[TestClass], files: list[str], costs: dict[str, Cost], cores: int, seconds: float
) -> list[TestClass]:
    """The changed tests, and as many of the others that a change can reach as fit the time, the nearest first."""
    stems = {Path(file).stem for file in files if file.endswith(".java")}
    modules = {module_of(file) for file in files}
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
    picked, room = [], USABLE_SHARE * seconds * cores
    for far, each in sorted(reached, key=lambda pair: (pair[0], cost(pair[1]).seconds)):
        if each.plan.module == SEEDED_MODULE and far > 0:
            each = each.only(test for test in each.tests if test not in each.slow)
        core_seconds = cost(each).seconds * cores_for(cost(each)) if each.tests else 0
        if far == 0 or (cost(each).seconds < USABLE_SHARE * seconds and core_seconds < room):
            picked.append(each)
            room -= core_seconds
    picked = [each for each in picked if each.tests]
    print(f"The change can reach {len(reached)} classes. Running the nearest {len(picked)}.")
    return picked
