# Copying an object that held a flag threw, but only in a run

Found by the tester of the clients, a model.

**Showed as** a `TypeError` from `copy.deepcopy` and `dataclasses.asdict`, and from `accept_text` when a header's value came as bytes. With no run, all three worked.

**Cause.** The copy went on into the spool's mapping. `accept_text` joined text to whatever it was given, and outside a run that is empty.

**Fix.** A probe, a flag and a channel are their own copies, as a logger is. `accept_text` takes bytes too.

**Not covered.** Pickling one still throws in a run. Another process needs a probe of its own.

**Cost.** None.

**Tests.** `test_a_copy_of_an_object_shares_its_flags_and_its_probe` and `test_a_text_stamp_may_come_as_bytes`.
