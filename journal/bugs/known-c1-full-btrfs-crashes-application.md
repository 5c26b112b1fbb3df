# A full Btrfs disk killed the application

A known limit, reproduced by the tester of `probes`, a model.

**Showed as** SIGBUS in Python and an `InternalError` in Java, from an ordinary call.

**Cause.** A store to a clean mapped page needs a new block there.

**Fix.** A new spool file gets the attribute that turns copying off: by an ioctl in Python, and by `chattr` in Java. That alone failed. On a full disk the kernel first looks for room by writing back all dirty pages,
so a call's two pages cleaned each other at 6 ms a call, and a store across two pages never finished. So a probe there also looks at the disk every 50 ms, and has a gap while under 8 MiB are free. In a gap it stores to one page only.

**Still open:** ZFS, which has no such attribute; blocks that a snapshot shares; a Java host with no `chattr`, which gets a warning; and kernels that fail such a store whatever the attribute.
A disk that loses its last 8 MiB between two looks can stall a call until there is room.

**Tried for snapshots,** with a small program on Linux 7.3: map a file that has the attribute, take a snapshot, apply the remedy, fill the disk, and store to each page. ZFS was not tried.

| remedy | outcome |
| --- | --- |
| none | SIGBUS. With no snapshot it survives |
| `fallocate` | SIGBUS: shared blocks count as allocated |
| `FALLOC_FL_UNSHARE_RANGE` | Btrfs does not support it |
| Rewrite every page while there is room | It survives, but not after a second snapshot. A probe is not told of snapshots, so this only narrows the window |
| `pwrite` in place of a store | `ENOSPC`, and no crash. But the mark of the gap is such a write too, so it needs another form, and each call becomes a system call. That is a second spool design, and was not built |
| The spool's root is a subvolume of its own | It survives, as a snapshot leaves nested subvolumes out. An operator can do this. A probe does not: Java 17 cannot make one, and a rollback of the parent would leave the spools behind |

**Cost.** On Btrfs, a Java probe's thread wakes 20 times a second, and the files have no checksums.

**Test.** `FullBtrfsTest`, where the snapshot is expected to fail.
