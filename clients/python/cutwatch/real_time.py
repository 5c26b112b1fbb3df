"""The machine's clocks, read from the C library.

A program's tests may replace those of the `time` module, along with every reference to them and even their C functions.
But a history's times are compared with those of other processes and of the shipper.
"""

import ctypes

_REALTIME = 0
_MONOTONIC = 1
_Timespec = ctypes.c_long * 2
# PyDLL keeps the interpreter's lock, as the `time` module does.
_clock_gettime = ctypes.PyDLL(None).clock_gettime


def wall_nanos() -> int:
    return _nanos(_REALTIME)


def monotonic_nanos() -> int:
    return _nanos(_MONOTONIC)


def monotonic_seconds() -> float:
    return _nanos(_MONOTONIC) / 1e9


def _nanos(clock: int) -> int:
    reading = _Timespec()
    _clock_gettime(clock, reading)
    nanos: int = reading[0] * 1_000_000_000 + reading[1]
    return nanos
