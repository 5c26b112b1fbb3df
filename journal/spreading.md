# Checking one run on many nodes

**Problem.** Each of a run's two checkers read every history. On three machines of four cores that
kept up with 1,200 processes and 1.2M messages a second. At 10,000 processes a checker got through
7 to 9M messages a second of one `ALL` watch alone, and the headroom load has 15M and 200 watches.

## Options

| option | outcome |
| --- | --- |
| Share out watches and keys, each share still reading everything | Not built. Reading is the part that does not shrink, and each further mirror adds 2.9 bytes a message to the traffic |
| A share reads only the histories that it names, and those that its searches enter | Not built. A search that ends in "no" enters nearly all of them, and an `ALL` names them all |
| Shard by Lamport time | Not built. Matching is serial across the slices, and a paused process writes into old ones |
| Send each share a thinned history in the same format | Not built. Which receives matter is known only where the question is asked, and positions in proofs would have to be mapped back |
| Garg and Chase's token | Built and raced: [token](token.md). It serves only watches without variables |
| **Index where the history is stored, and match elsewhere by asking** | Chosen |

Every node indexes the copies that it holds. A **lane** is the ordinary checker over an index that
has no history in it, only an outline of each. Its cursors ask for the flag changes of its share, and
its cones send stretches to be scanned. The matchers are the same code, so a third of the property
tests' checkers are lanes, among indexers that lag, pause, crash and lose letters.

Two rules keep it exact. A node answers only if it has read as far as the lane knows of, so a lagging
copy can never turn a "yes" into an "unknown" that outlives the run. And a lane concludes only once a
holder of each history has also told it every time that the history refers to.

## Round trips are the cost

The first version was right and far too slow. These are `soak --spread 2` on one busy machine, one run
each: the first at scale 4.1, the others at 1.5 with 96 plants a second; a round trip took 1 to 4 ms. Rounds are a keyed lane's.

| step | after it |
| --- | --- |
| Foresee each batch's handoffs, and follow all their chains a hop a round | fell behind: each plant took about ten rounds of its own |
| Search for all of a batch's overlaps and proofs side by side | fell behind: a watch over two flags of one key asked about every former holder |
| Let two flags take turns, as one already could | kept up, p50 164 ms, 760 rounds a second |
| All of a lane's watches share their rounds | p50 55 ms, 390 rounds a second |
| Extracts that grow for busy cursors, and no batch that skips the queue. On separate machines, a lane that was a little behind had taken changes out of order, each at a cost of several rounds | with 2.5 ms added to each round: p50 251 ms, and about twice the live rate from a 14 s backlog |

A match of `ALL` over 10,000 processes took 37 s to report when its proof asked about one process at
a time, and 0.5 to 0.9 s with the questions batched.

## On separate machines it still loses

[Scaling](../docs/scaling.md) has the runs: lanes kept up at 300,000 messages a second, where one checker holds 1.8M.
One run at 1.2M, on four nodes of four cores, logged every round. An idle round trip there took 2 to 3 ms, but the
sampled rounds took **12 to 200 ms**, and each of two nodes logged about 130 lines as silent. The likely cause is that
an indexer has one thread and answers letters in turn. A lane that is behind sends thousands of questions in one, about
blocks that must be decoded again, and every other lane waits. Its lines then seem silent, a few changes are taken out of
order, each of those costs rounds of its own, and it falls further behind. Adding 2.5 ms to each round, or 0 to 15 ms
to each host's shipments, did not bring this about on one machine.

Not tried: several indexers on a node, each with a part of its copies; answering small letters first; and sending with each
rise the last message that its process had received, which saves the first hop of every chain.

## Wrong guesses

- **A change can be taken once it has waited a few milliseconds.** A lane that has just waited for
  answers has not been fetching, so age says nothing. It now sends a ping behind its requests, and
  takes only what is older than the echo.
- **A silent indexer is dead.** Under load it was only slow, and moving its requests slowed the others.
  The lane now waits longer after each false alarm.
- **Keeping every head up to date can go before the chase.** Over 10,000 processes it never finished.
  That held for the single checker too.
- **A run of over 1,500 processes should be spread at once.** Wherever one checker keeps up, it has the
  lower delay and takes well under half the CPU. So only a checker that is really out of CPU gives way.

## What is left

A watch without variables asks one question after another, so one whose parts alternate faster than a
few round trips falls behind in a lane. Keeping the blocks that its last searches went through would
serve a backlog of such questions; that was not built. Nor can a spread run be trimmed: indexers and
lanes cannot start at a [base](retention.md).
