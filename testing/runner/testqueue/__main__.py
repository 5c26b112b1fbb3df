"""Builds once, then runs the tests from one queue. With no option, all but those tagged slow or root."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from . import costs, jobs, plans, scheduler, selection
from .report import Report

# Optimized code, more seeds, and the tests that are slow or need root.
EVERYTHING = [
    "-Dtest.jvm.flags=-XX:TieredStopAtLevel=4",
    "-Dscale=4",
    "-Dsimulation.seeds=2000",
    "-Dtest.excluded=none",
]
CHANGED_SECONDS = 180


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("testing/run", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", metavar="NAME", help="only this module's directory, Class or Class#method, even if slow")
    add("--changed", nargs="?", const="origin/main", metavar="BASE", help="the tests nearest to what differs from BASE")
    add("--all", action="store_true", help="also slow and root tests, with more seeds, on optimized code")
    add("--clean", action="store_true", help="build from nothing")
    add("--script", action="append", default=[], metavar="PATH", help="also queue this script of the repository")
    add("--record", action="store_true", help="write what each class took to testing/runner/costs.tsv")
    add("-o", "--offline", action="store_true", help="passed to Maven")
    add("-D", action="append", default=[], dest="properties", metavar="KEY=VALUE", help="passed to Maven")
    return parser.parse_intermixed_args()


def find_tests(arguments: argparse.Namespace, cores: int, out: Path) -> list[plans.TestClass]:
    options = EVERYTHING if arguments.all else ["-Dtest.excluded=root"] if arguments.names or arguments.changed else []
    options = options + [f"-D{each}" for each in arguments.properties]
    deadline = time.monotonic() + CHANGED_SECONDS
    files = selection.changed_files(arguments.changed) if arguments.changed else []
    modules = selection.modules_to_build(files) if arguments.changed else selection.modules_named(arguments.names)
    classes = plans.build(modules, options, arguments.clean, arguments.offline, out)
    if arguments.changed:
        return selection.nearest(classes, files, costs.load(), cores, deadline - time.monotonic())
    return selection.named(classes, arguments.names) if arguments.names else classes


def clock(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


def run(arguments: argparse.Namespace, out: Path) -> Report:
    start, cores, known = time.monotonic(), sorted(os.sched_getaffinity(0)), costs.load()
    print(f"Building. The logs go to {out}.")
    classes = find_tests(arguments, len(cores), out)
    queue = jobs.divide(classes, known) + [jobs.script(path, known) for path in arguments.script]
    for number, job in enumerate(queue):
        job.prepare(out / str(number), len(cores))
    stages = {"the build": (time.monotonic() - start, sum(os.times()[2:4]))}
    methods = sum(len(each.tests) for each in classes)
    print(f"{methods} test methods of {len(classes)} classes, in {len(queue)} jobs on {len(cores)} cores.")

    rerun = ["testing/run", *(["--all"] * arguments.all), *(f"-D{each}" for each in arguments.properties)]
    report = Report(" ".join(rerun), tools_required=arguments.all, show=print)
    for ending in scheduler.run(queue, cores, report.follow):
        job, now = ending.job, time.monotonic() - start
        verdict = "ok" if report.add(ending) else "FAILED"
        taken = f"{ending.seconds:5.0f} s, {ending.cpu_seconds:5.0f} s of CPU on {min(job.cores, len(cores)) or 'idle'}"
        print(f"{clock(now):>6} {verdict:6} {taken} cores  {job.name}")
        stage = "the tests" if job.classes and job.cores else job.name
        stages[stage] = now, stages.get(stage, (0, 0))[1] + ending.cpu_seconds

    print("\nThe slowest:")
    for name, cost in sorted(report.costs().items(), key=lambda pair: -pair[1].seconds)[:15]:
        print(f"{clock(cost.seconds):>6}  {name}")
    print("\n ended      CPU")
    for stage, (ended, cpu_seconds) in sorted(stages.items(), key=lambda pair: pair[1]):
        print(f"{clock(ended):>6} {clock(cpu_seconds):>8}  {stage}")
    (out / "costs.tsv").write_text(costs.format_all(report.costs()))
    if arguments.record:
        costs.FILE.write_text(costs.format_all({**(known if arguments.names else {}), **report.costs()}))
    return report


def main() -> int:
    arguments = parse()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    out = Path(tempfile.mkdtemp(prefix="cutwatch-tests-"))
    report = run(arguments, out)
    print("", *report.failures[:3], *(f"FAILED {each.title}: {each.rerun}" for each in report.failures[3:]), sep="\n")
    if not report.failures:
        # Not there from the start, since --clean empties target.
        shutil.rmtree(plans.ROOT / "target/tests", ignore_errors=True)
        (plans.ROOT / "target").mkdir(exist_ok=True)
        print(f"The logs are now in {shutil.move(out, plans.ROOT / 'target/tests')}.")
    print(report.totals())
    return 1 if report.failures else 0


sys.exit(main())
