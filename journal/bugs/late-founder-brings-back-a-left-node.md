# A late founder brought back a node that had left

Suspected by a model that read the code, and shown by a developer, a model.

**How it showed.** Before any run, one founder left, and another started with `--init` and no store, as if it had stopped before it got in. The first was a member again.

**Cause.** Each founder that had yet to get in entered all of the founders.

**Fix.** One that is a member already enters nobody, since whoever entered it entered all. It costs nothing.

**What is left.** A founder that was told to leave before it got in, and is then started with `--init` before any run, enters all of the founders.

**Test.** `LateFounderTest`.
