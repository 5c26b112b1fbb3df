# A late chunk of a snapshot split the ledger

Found by the tester of the leads, a model.

**How it showed.** A leader was cut off while it sent a snapshot, and a spare took its seat. When the chunk arrived, its receiver and the deposed leader committed beside the rightful voters.

**Cause.** Ratis takes the sender's present voters from every chunk, even one that it refuses, and forgets all later lists.

**Fix.** `RaftAnswers` takes the voters out of each chunk. A voter gets the snapshot's own voters, which are committed, and only once the whole snapshot is checked and is about to replace its log. That also stops a late chunk of the present leader, which a check of the term would pass.

**Cost.** None.

**Test.** `LateMessagesTest`. `RandomAdmissionTest` also delivers a deposed leader's messages late, among its other faults. That step came after the fix, and has not been seen to fail.
