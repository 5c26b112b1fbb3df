"""The queue must never pass a test that did not. Shell scripts stand in for the JVMs."""

import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from . import jobs, scheduler
from .costs import Cost
from .plans import Plan, TestClass
from .report import Report

CLASS = "[engine:junit-jupiter]/[class:io.cutwatch.OneTest]"
FIRST, SECOND = f"{CLASS}/[method:first()]", f"{CLASS}/[method:second()]"
PLAN = Plan(Path(), "module", 1)


def line(status: str, test: str, detail: str = "") -> str:
    return f"{status}\t{'test' if '[method:' in test else 'container'}\t5\t{test}\tshown\t{detail}\n"


class QueueTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)
        self.cores = sorted(os.sched_getaffinity(0))

    def job(self, results: str, script: str, tests: tuple[str, ...] = (FIRST, SECOND)) -> jobs.Job:
        files = Path(tempfile.mkdtemp(dir=self.directory))
        (files / "results").write_text(results)
        owner = TestClass(PLAN, "io.cutwatch.OneTest", list(tests))
        return jobs.Job("job", 1, 1, [owner], ["sh", "-c", script], self.directory, None, files)

    def report(self, *queue: jobs.Job, tools_required: bool = True) -> Report:
        report = Report("run", tools_required, lambda failure: (self.directory / "shown").touch())
        for ending in scheduler.run(list(queue), self.cores, report.follow):
            report.add(ending)
        return report

    def test_a_failure_says_how_to_run_it_again(self) -> None:
        report = self.report(self.job(line("SUCCESSFUL", FIRST) + line("FAILED", SECOND, "why"), "true"))
        self.assertEqual(report.totals(), "1 passed, 1 failed, 0 skipped")
        self.assertEqual(report.failures[0].rerun, "run OneTest#second")

    def test_a_failure_shows_once_and_before_its_job_ends(self) -> None:
        job = self.job(line("FAILED", FIRST), "timeout 60 sh -c 'until [ -e shown ]; do sleep 0.1; done'", (FIRST,))
        self.assertEqual(self.report(job).totals(), "0 passed, 1 failed, 0 skipped")

    def test_a_jvm_that_exits_early_with_zero_fails(self) -> None:
        report = self.report(self.job(line("SUCCESSFUL", FIRST) + line("STARTED", SECOND), "true"))
        self.assertIn("never ran to its end: OneTest#second", str(report.failures[0]))

    def test_a_crash_after_the_last_test_fails(self) -> None:
        report = self.report(self.job(line("SUCCESSFUL", FIRST) + line("SUCCESSFUL", SECOND), "kill -9 $$"))
        self.assertEqual(report.totals(), "2 passed, 1 failed, 0 skipped")

    def test_a_hang_fails(self) -> None:
        with mock.patch.object(scheduler, "HANG_SECONDS", 0.2):
            report = self.report(self.job("", "trap '' QUIT; sleep 1000"))
        self.assertEqual(report.failures[0].title, "job: hung")

    def test_a_failed_set_up_of_a_class_fails(self) -> None:
        self.assertEqual(self.report(self.job(line("FAILED", CLASS), "true")).totals(), "0 passed, 1 failed, 0 skipped")

    def test_a_missing_tool_fails_only_where_tools_are_required(self) -> None:
        results = line("ABORTED", CLASS, "TestAbortedException: Assumption failed: go is not installed")
        self.assertEqual(self.report(self.job(results, "true")).totals(), "0 passed, 1 failed, 0 skipped")
        lenient = self.report(self.job(results, "true"), tools_required=False)
        self.assertEqual(lenient.totals(), "0 passed, 0 failed, 2 skipped")

    def test_each_case_of_a_parameterized_class_counts(self) -> None:
        owner = CLASS.replace("[class:", "[class-template:")
        cases = (f"{owner}/[class-template-invocation:#{case}]/[method:first()]" for case in (1, 2))
        job = self.job("".join(line("SUCCESSFUL", case) for case in cases), "true", (f"{owner}/[method:first()]",))
        self.assertEqual(self.report(job).totals(), "2 passed, 0 failed, 0 skipped")

    def test_no_two_jobs_have_a_core_at_once(self) -> None:
        claim = 'core=$(grep Cpus_allowed_list /proc/self/status) && mkdir "$core" && sleep 0.1 && rmdir "$core"'
        self.assertEqual(self.report(*(self.job("", claim, ()) for _ in range(3 * len(self.cores)))).failures, [])

    def test_each_test_is_in_exactly_one_job(self) -> None:
        seconds = [0, 1, 3, 3, 3, 3, 3, 3, 3, 20, 200, 5000]
        classes = [TestClass(PLAN, f"C{i}", [f"{i}.{n}" for n in range(7)]) for i in range(len(seconds) + 1)]
        classes.append(TestClass(Plan(Path(), jobs.SEEDED_MODULE, 1), "a.Seeded", ["seeded"]))
        costs = {each.name: Cost(taken, 1) for each, taken in zip(classes, seconds)}
        self.assertCountEqual(
            [test for job in jobs.divide(classes, costs) for test in job.tests],
            [test for each in classes for test in each.tests],
        )
