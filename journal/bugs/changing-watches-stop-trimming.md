# Watches that kept changing stopped trimming

Found by the tester of `leads`, a model.

**How it showed.** Under load and a retention of 10 s, a watch was replaced every 4 s. Nothing was trimmed from then on.

**Cause.** A trim waited for a base that covered every watch, and the ledger refused a base if a watch had come while it was made. A late watch must first go through the kept history. Once that and the base took longer than the time between two changes, no try could succeed.

**Fix.** A base and a trim each name the last watch that they allow for, and the ledger holds them only to that. `Claims` chooses it. That is every watch, with two exceptions:

- A trim that is overdue by a retention leaves out the watches that came in that time. Checkers start those again at the base, as if they had been added after it. A ledger barrier dates each watch, so that a node which was behind takes no old watch for a new one.
- The base that follows a run's only one leaves out all late watches, and is then made again for them. One that was still catching up would hold the cut back, and each base would gain less than the run had grown.

**Not taken.** Starting every watch with a `since` at the newest base would make it blind even when nothing is in a hurry, and would not help watches that have no `since`.

**Cost.** Under such changes a disk holds up to four retentions. A watch that is left out is blind, and has a gap unless its `since` is after the cut. `CommitBase` and `Trim` each have a further field, and older entries keep their rules.

**Test.** `RetainerTest.watchesThatKeepChangingHoldNothingFromBeforeTheirSince` and the two after it, and `LateWatchesTest.norIfBasesAndTrimsDoNotWaitForThem`.
