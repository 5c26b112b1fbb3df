# Repeats were recorded once many keys were true

Found by the tester of `clients`, a model.

**Showed as** a report that counted 1,000 times that a flag held, where a Python process with 17,000 true keys had set it to true 1,000 times.

**Cause.** Once its table of true flags is full, a probe records every set of an absent one. Python kept plain flags in that table too.

**Fix.** Plain flags are always kept, as in Java.

**Still open:** repeats of keys that [did not fit the table](known-w16-rest-of-history-lost.md) are recorded, and counted.

**Test.** `test_a_repeat_of_a_plain_flag_is_no_event_however_many_keys_are_true`.
