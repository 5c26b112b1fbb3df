# A full XFS disk crashed a program whose spool had been copied

Found by the tester of the spools, a model.

**Showed as** SIGBUS, or Java's `InternalError`, after `cp -a` of the workspace and a full disk.

**Cause.** The copy shared the main file's blocks, so a store to its mapping needed a new one. XFS has no attribute that
turns this off, and a gap would not help, since recording one is a store too.

**Fix.** On XFS a probe keeps 1 MiB in an unlinked file, which no copy can reach. Once under 8 MiB are free, it frees
that and unshares its main file, with system calls that fail harmlessly. Java and Go look from their own thread, and
Python before a store. It takes or renews that room only while 16 MiB are free.

**Still open.** Another writer can take the freed room first, the disk can fill between two looks, and a copy or a
restart can come when it is nearly full already. The board, ZFS and Btrfs snapshots are not covered. Only giving up mapped
files would cure them all, at a system call for each record.

**Tried and undone.** A probe kept that room while 3 MiB were free, and spent it whenever the free space halved. The tester of the clients, a model, showed
that idle Python probes never give it back. With 15 MiB free, the 23rd of 30 workers could not start, although their spools need 9 MiB. That harm needs no copy.

**The reserve has a harm of its own, which is open.** A later tester, also a model, had 120 idle Python workers on 60 MiB. The first 34 took their
reserves, and the 99th could not start, where 0.4.0 started all. Any threshold only moves this. The reserve stays, because an error from
`open_probe` is less harm than SIGBUS in a running program.

**Cost.** On XFS, 1 MiB of disk for each probe, and a look at the free space every 50 or 100 ms. Python looks before a store once a millisecond has passed: at 50 ms, the test's own disk filled between two looks in two runs of three.

**Tests.** `FullXfsTest`, whose test that is expected to fail shows what is still open. `aProbeTakesNoReserveFromTheLastOfTheDisk` is for what was undone.
