# Knowing that a process lives

## Problem

A POSIX lock showed that a history's process lived. The process loses it on closing any descriptor of the file, so an application that
zipped its workspace was sealed alive. A later overlap ended `never-held`, and the probe and the sealer both wrote to one history.

The answer must hold for a paused process, across containers that share only the spool, and in Java 17 with no native code.

## Options

Only the last three were built.

| option | verdict |
| --- | --- |
| Lock a file outside the spool, or the directory | Containers share nothing else, and a walk opens the directory |
| Retake the lock on a timer, and seal after a grace period | A process paused in between is sealed alive. It also wakes every JVM, and delays every seal |
| Let a sealed probe notice, and go on | Excluding the sealer needs an atomic instruction in every call. Only RESTART may follow a seal, and it lowers all flags, so `NOT` terms would match falsely |
| A helper process that holds the lock | A process for each probe, and a program that small images lack |
| Try to execute a file that the probe has open for writing (`ETXTBSY`) | The shipper would execute a file that the application can write |
| Open file description locks | Exact. **Python uses them.** Java 17 cannot take one |
| The pid and its start time | Exact and invisible, but only under the same `/proc`. **Java writes them always** |
| A listening Unix socket | Exact across containers. But an archiver that opens whatever is not a directory fails on it. **Java makes one unless it sees the shipper** |

The lock stays the first test, so a living process costs the shipper no reading of its claim.

## What is left

A free lock is still believed where there is no claim to check: for a probe older than 0.3.0, on a system without `/proc`, or after a warning that the claim could not
be made. A claim that the reader cannot judge [leaves the history unsealed](bugs/known-w1-java-reader-sealed-alive.md).

## A process that is exiting

On a machine with a load of 200, a correct holder of a file lock was seen alive 15 ms after its successor had the lock: a false alarm under `WHILE ALIVE`, in 1 run of 18 with 24 deaths each.
The kernel closes a dying process's files one by one. The application's lock went first, and the probe's lock or claim lasted until the process was scheduled again.
No load is needed if there is much to free. With an unlinked file of 2 GiB the rest took about 0.5 s, and each of 4 kills was a false alarm.

| option | verdict |
| --- | --- |
| Send a sighting only once the next look confirms it | Covers 0.1 s and no more, and doubles the stretch in which a real overlap passes for a takeover |
| Read `/proc/PID/stat` at each look | Exact, but three system calls and a walk of the threads, ten times a second for each process |
| Test `/proc/PID/exe` at each look, and read the threads' flags only if it is gone | Chosen. Each thread gives up its memory before its files, so the link vanishes before any lock does. One more system call |

The test comes before that of the lock. In the other order, a process that ends between the two passes both.
A process whose first thread alone has exited has no link either, which is why every thread's flag is read. At first an exit of over a second was then a gap, as a long unseen stretch. So the seal now takes the first look that found it exiting as the time by which it was dead.

### Under another `/proc`

Such a shipper has only the locks and the socket, and saw an exiting process alive. What helps is the order of an exit. The kernel first walks the descriptors upwards and drops plain POSIX locks.
Only afterwards does it release the open files, which ends connections, `flock`s, open file description locks and listening sockets, and frees deleted files. Our two exact signs of life were thus among the last to go,
and the inexact one among the first. So each now has its own job: the lasting sign forbids a seal, and only the plain lock allows a sighting. Python takes a plain lock for this alone.

| option, of which only the first was built | verdict |
| --- | --- |
| The plain lock, retaken if the application drops it | Chosen. Retaking was rejected above because a pause in between led to a seal. Here it leads only to a stretch unseen |
| A thread that waits on the socket, and retakes the lock at once | HotSpot waits at exit for threads in native code. The housekeeper polls instead, and only where there is a socket |
| A robust futex in the spool, which the kernel marks before any file is closed | Java 17 cannot register one, and it belongs to a thread, not a process |
| The shipper's `pagemap`, which tells whether another process still maps the spool | Memory goes before files, so it is early enough. But reclaim unmaps a living process's page, and a namesake or the shipper's own sealer maps it too |

Two pairs of executions still look the same through the spool.

| what the shipper sees | one execution | the other | answer |
| --- | --- | --- | --- |
| The plain lock goes, and the socket 5 s later | A slow exit, so a successor is right | The process read its spool, was paused, and was killed 5 s later | A gap |
| A successor starts, and 15 ms later the plain lock goes | The holder was killed, its own record lock on a lower descriptor was freed, and it lost the CPU | It unlocked with its flag up, and was killed 15 ms later | Detected, which is wrong for the first. Ignoring the last sighting would hide the second, and cover only waits shorter than a look |

## Python's forks and finalizers

A forked child's calls did nothing, so its flags vanished with no gap. It cannot write to its parent's history, so it opens its own at its first
change or receive, and hears its parent's stamp. It never continues a dead sibling's history, since that would order two children that never spoke.
Raising the parent's true flags again in the child was rejected: every pool worker of a leader would be a second leader.

A finalizer that ran inside a call waited for that call's lock. Queueing nested calls cures that for changes, but a nested stamp cannot be right while a change
waits, and a finalizer can still wait for another thread that waits for the probe. So the collector is paused during a call, and the queue serves signal handlers.
Both have since given way to [calls that commit in one step](bugs/python-signal-handler-hangs-threads.md).
