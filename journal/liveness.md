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

The lock stays the first test, so a living process still costs the shipper one system call.

## What is left

A free lock is still believed where there is no claim to check: for a probe older than 0.3.0, on a system without `/proc`, or after a warning that the claim could not
be made. A claim that the reader cannot judge [leaves the history unsealed](bugs/known-w1-java-reader-sealed-alive.md).

## Python's forks and finalizers

A forked child's calls did nothing, so its flags vanished with no gap. It cannot write to its parent's history, so it opens its own at its first
change or receive, and hears its parent's stamp. It never continues a dead sibling's history, since that would order two children that never spoke.
Raising the parent's true flags again in the child was rejected: every pool worker of a leader would be a second leader.

A finalizer that ran inside a call waited for that call's lock. Queueing nested calls cures that for changes, but a nested stamp cannot be right while a change
waits, and a finalizer can still wait for another thread that waits for the probe. So the collector is paused during a call, and the queue serves signal handlers.
Both have since given way to [calls that commit in one step](bugs/python-signal-handler-hangs-threads.md).
