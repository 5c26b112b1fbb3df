# Three leaves in a row lost confirmed history

Found by the tester of `operator`, a model.

**How it showed.** Six nodes were shrunk to three in a loop. Each command exited with 0, and half of 603 MB was gone.

**Cause.** A leave looked at no store, and the others dropped their links to a removed node at once.

**Fix.** No group belongs on a leaving member, but the others still follow it. `CopyHandover` waits until every store that takes over, and answers, reports as much of each
history as the leaver has, bytes behind a hole included. It needs two such stores, and none that cannot write. For a dead node it waits for what the survivors have,
so that stopping each node before its leave is safe too. A node that falls silent half way is not taken for dead: the command fails, and the operator decides.

**Cost.** A leave lasts as long as the copying: 6 to 7 s each for those 603 MB on a busy machine, where it used to return at once. The wire protocol is version 5.

**Tests.** `LeaveTest.aNodeStaysUntilItsCopiesAreElsewhereAndTheStatusSaysWhy` and `aLeaveWhoseCopiesCannotMoveIsRefusedAndCanBeRepeated`.
