# A count missed an outage across a restart

No release had this.

**How it showed.** `AT LEAST 2 NOT leads[$k]@db-* AND testing[$k]@driver FOR 35us` ended with no match and no gap, in 2% of the orders in which one scenario's history can arrive.

**Cause.** A [shortcut](../every-form.md#deaths-and-restarts) had a restart propose only the keys that its process had raised. Nothing then tried the interval that began at the restart, though it counts from before that.

**Fix.** The shortcut is gone.

**Test.** `NameOutagesTest.anOutageAcrossARestartIsFoundHoweverItsHistoryArrives`.
