# With TLS, a shipper took more than 128 MiB

Found by a model in a real run of the standard load.

**How it showed.** With TLS and 600 processes a shipper's resident memory was 130 to 145 MiB, the higher after a backlog.

**Cause.** Nothing leaked. After a backlog, with native memory tracking, the largest parts in MiB were: heap 33, `malloc` arenas 18, metaspace 17, mapped spools 16,
the JVM's library 13, its class archive 12, compiled code 11, and Netty's buffers 4. Much of what the arenas held had been freed.

**Fix.** The shipper's `malloc` maps blocks of 16 KiB and more, so that they go back to the system. Netty takes 1 MiB at a time.
The shipper maps two slots of each spool, not three: a process whose bytes are confirmed in time uses no more.

**Measured.** `soak --transport memory --cluster` with a credential, on a busy machine, with all three nodes paused once:

| | before the pause, MiB | after it |
| --- | --- | --- |
| before the fix, a pause of 12 s, with the tracking's own 2 to 3 MiB | 127 | 141 |
| after it, pauses of 12, 20 and 37 s | 111; 114; 114 | 124; 126; 126 |

None of these runs got as far as its verdicts. In the last the nodes then stopped for good, and three minutes later, as the load was ended, the peak rose to 144. Its cause was not found.

**Cost.** A history with more than two unconfirmed blocks is read with system calls, and takes its second file handle. That was so from three. The cost in CPU was not measured.

**Tests.** Resident memory depends on the machine's load, so `SpoolTest.aReaderOfABacklogMapsAtMost20KiB` and `ShipperMemoryIT` bound the mapped spools and Netty's buffers. The setting of `malloc` has none.
