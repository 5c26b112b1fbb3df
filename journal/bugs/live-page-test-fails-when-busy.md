# `LivePageTest.staysSmall…` failed on a busy machine

Seen once by a model, at a load average of over 300.

**Cause.** Before it opens the page, the test gave a node 30 s to find and commit 10,001 detections. With a thirty-first of
one core it failed there, and with a thirteenth it passed. The first failure's log is gone, so that this was its cause too
is likely but not shown.

**Fix.** The test waits for as long as detections keep coming, and still fails after 30 s without one. With a thirty-first
of a core it then reached its last step, where the limit of 180 s for each test ended it.

**Cost.** None. The product is unchanged.
