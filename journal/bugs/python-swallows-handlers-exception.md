# A Python call swallowed what a signal handler raised

Found by the tester of `probes`, a model. It came with the calls that take no lock, and was in no release.

**Showed as** a time limit that did not end its loop, about half the time, if its exception was a `RuntimeError`, `ValueError` or `LookupError`.

**Cause.** A call that is overtaken may read changing state, so it took those errors as a reason to start again. Likewise a handler's `ValueError` passed for a damaged stamp, and its `TimeoutError` for a full disk.

**Fix.** The probe handles such an error only if its traceback has no frame outside the probe and the standard library. A handler's has the handler's frame.

**Cost.** None without an error. An `OSError` that names a file still counts as the probe's own, since libraries wrap system calls.

**Tests.** `test_what_a_handler_raises_reaches_the_application_and_is_no_damage` and `test_a_handlers_timeout_is_not_taken_for_a_full_disk`.
