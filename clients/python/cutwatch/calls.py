"""Puts the probe calls of a process in one order, though Python can start one inside another."""

import gc
import os
import sys
import threading
from collections import deque
from collections.abc import Callable


class Calls:
    """Runs one call at a time, for all the probes of a process.

    The collector is paused during a call, since a finalizer might call a probe, or wait for a thread
    that does. A signal handler cannot be held off, so its calls wait for the one that it interrupted.
    """

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._waiting: deque[Callable[[], object]] = deque()
        self._busy = False
        self._pid = os.getpid()
        self._fork_listeners: list[Callable[[bool], None]] = []
        # With the lock held, no other thread is half-way through a call in the child's copy.
        os.register_at_fork(before=self._hold, after_in_parent=self._let_go, after_in_child=self._start_child)

    def on_fork(self, listener: Callable[[bool], None]) -> None:
        """The listener runs in the child, and is told whether the fork came between calls."""
        self._fork_listeners.append(listener)

    def run(self, call: Callable[[], object]) -> None:
        """Runs the call now, or, from inside another, before that one returns."""
        if self._pid != os.getpid():  # Native code can fork without running Python's hooks.
            self._start_child()
        if sys.is_finalizing():  # A daemon thread may have been stopped for good inside a call.
            if not self._lock.acquire(blocking=False):
                return
            self._lock.release()
        with self._lock:
            self._waiting.append(call)
            if not self._busy:
                self._run_waiting()

    def _run_waiting(self) -> None:
        collecting = gc.isenabled()
        try:
            gc.disable()
            while self._waiting:
                self._busy = True
                if self._waiting:  # A signal handler may have run them all just now.
                    self._waiting.popleft()()
                self._busy = False
        finally:
            self._busy = False
            if collecting:
                gc.enable()

    def _hold(self) -> None:
        self._lock.acquire()

    def _let_go(self) -> None:
        self._lock.release()

    def _start_child(self) -> None:
        between_calls = not self._busy
        self._lock = threading.RLock()
        self._waiting.clear()
        self._busy = False
        self._pid = os.getpid()
        for listener in self._fork_listeners:
            listener(between_calls)


CALLS = Calls()
