# A Python test that moved its own time ahead got a false `never-held`

Found by the tester of the clients, a model, on real programs.

**How it showed.** Two processes led at once. One did so inside `mock.patch("time.time_ns")` or `freeze_time`, set a minute ahead. `WHILE ALIVE` and `WITHIN 0ms` ended `never-held`.

**Cause.** The probe looked up `time.time_ns` at each call, so it recorded the test's time, which lay after the other's death. Its deadlines and its estimate of the boot's start read the patched clocks too.

**Fix.** `real_time.py` calls the C library's `clock_gettime`, for every reading. A reference taken at the import would not do: the patch may come first, freezegun replaces such references, and time-machine replaces the C function behind them. `time.sleep` is still the program's, so that gevent can run whoever holds a lock.

**Cost.** A reading goes through `ctypes`, which takes under a microsecond more.

**Mended later.** libfaketime replaces the C library's clock, which [a shipper now notices](faked-clock-never-held.md).

**Test.** `test_mocked_time.py`.
