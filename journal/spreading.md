# Checking one run on many nodes

**Problem.** Each of a run's two checkers reads every history and checks every watch, on one thread. The headroom load has
10,000 processes, 15M messages a second and 200 watches.

## Options

| option | outcome |
| --- | --- |
| **Mirrored lanes:** share out watches and keys, each share still reading everything | Chosen, at the second attempt. It was first dismissed unbuilt, because reading does not shrink and each mirror adds traffic. Both are true, but reading was only a sixth of an overloaded checker's time |
| **Asking lanes:** index where the history is stored, and match elsewhere by asking | Built first, and in the product for a while. No node reads everything, but it lost at every size that was run. Now in `measuring/experiments/asking-lanes` |
| Garg and Chase's token | Built and raced: [token](token.md). It serves only watches without variables |
| A share reads only the histories that it names, and those that its searches enter | Not built. A search that ends in "no" enters nearly all of them, and an `ALL` names them all |
| Shard by Lamport time | Not built. Matching is serial across the slices, and a paused process writes into old ones |
| Send each share a thinned history in the same format | Not built. Which receives matter is known only where the question is asked, and positions in proofs would have to be mapped back |

## The race

3,600 processes at 3.6M messages a second, on twelve hosts, with nodes of 8 cores and a heap of 12 GiB. One run each, of
`soak --scale 6 --rate 3600000 --seconds 60 --warm-up 30 --seed 14`. The asking lanes are from before the steps below, which would have
helped their stores but not their rounds.

| way | nodes | outcome | cores |
| --- | --- | --- | --- |
| one checker | 3 | 9 to 12 s behind, and losing ground | 7 |
| asking lanes, spread 6 | 6 | no plant reported in the first 30 s. Rounds took 20 to 30 ms | 13 |
| mirrored lanes, spread 6 | 6 | p50 181 ms, p99 421 ms | 15 |

## Making mirrored lanes keep up

Each row is one run on separate machines, after that step.

| step | load | after it |
| --- | --- | --- |
| The first try | 3,600 processes, 3.6M | fell behind. Half of the time went to the searches of 100 detections a second, about 26 ms each |
| The soak plants 1,200 overlaps a run, and no longer 1,200 in each region. **That is a lighter load, not a gain**; the race above has it for all three | the same | p50 0.6 to 2.3 s. Shippers' frames had gaps of up to 0.6 s: each competed with 600 threads |
| Shippers get priority and twice the hosts, and mirrors hear only every 100 ms | the same | p50 285 ms, 20 cores. The store's thread was at 0.7 to 0.96 of a core |
| Ship every 84 ms, and mirrors tell each other rarely | the same | p50 200 ms, 15 cores |
| None | 10,030 processes, 4M | 50 s behind. At each message from a peer, the store went through every copy that lacked bytes |
| Peers queue their offers | the same | p50 8.6 s |
| A step does more work in a larger run | the same | p50 0.7 s, until the serial collector stopped nodes for 3 to 8 s |
| G1 for a large heap | the same | p50 0.8 s, p99 1.3 s |
| Ship at one tick in as many as the spread | the same | p50 394 ms, p99 1.1 s |
| None | 10,030 processes, 6.5M | two lanes fell 50 s behind, and both had an `ALL`. A busy watch slows its checker's reading, so their keys were late too |
| Wide watches get lanes of their own | the same | p50 424 ms, p99 1.5 s |

Slowing only the news to mirrors, while shipping at every tick, was tried and dropped: on six nodes half of a mirror's histories are its own.

## Where it stops

At 9M messages a second nearly all lanes were behind, so more of them would not do. At 4M and 10,030 processes, a lane spent about half
its time reading, and a sixth passing over the changes of other lanes' keys and flags. Neither shrinks with more lanes. The store's thread on a
mirror was nearly full too. The next step would be one index a node, read by several threads and shared by its lanes. It was not built,
because searches write to the index's caches.

## The asking lanes

Every node indexed the copies that it held. A lane was the ordinary checker over an index with only an outline of each history. Its
cursors asked for the flag changes of its share, and its cones sent stretches to be scanned.

Two rules kept it exact. A node answered only if it had read as far as the lane knew of, so a lagging
copy could never turn a "yes" into an "unknown" that outlived the run. And a lane concluded only once a
holder of each history had also told it every time that the history refers to.

### Round trips are the cost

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

### On separate machines they lost

On nodes of four cores they kept up with 1,800 processes at 300,000 messages a second: p50 1.3 s on 4 nodes and 6.5 cores, and
0.7 s on 12 nodes and 16.4 cores. One checker held 1.8M there. At 10,030 processes and 113,000 a second all answers were right, but
the verdicts took 258 s.

One run at 1.2M, on four nodes of four cores, logged every round. An idle round trip there took 2 to 3 ms, but the
sampled rounds took **12 to 200 ms**, and each of two nodes logged about 130 lines as silent. The likely cause is that
an indexer has one thread and answers letters in turn. A lane that is behind sends thousands of questions in one, about
blocks that must be decoded again, and every other lane waits. Its lines then seem silent, a few changes are taken out of
order, each of those costs rounds of its own, and it falls further behind. Adding 2.5 ms to each round, or 0 to 15 ms
to each host's shipments, did not bring this about on one machine.

Profiles later confirmed the indexers: at 3.6M on six nodes each took 0.73 to 0.93 of a core, a quarter of it to decode blocks again. The
order of changes was not the trouble, since backlogs came in order. And an `ALL` or a narrow watch asks one question after another, in rounds
that wait for the slowest of all nodes, so a larger cluster would make it worse.

Not tried: several indexers on a node, each with a part of its copies; answering small letters first; and sending with each
rise the last message that its process had received, which saves the first hop of every chain.

### Wrong guesses

- **A change can be taken once it has waited a few milliseconds.** A lane that has just waited for
  answers has not been fetching, so age says nothing. It now sends a ping behind its requests, and
  takes only what is older than the echo.
- **A silent indexer is dead.** Under load it was only slow, and moving its requests slowed the others.
  The lane now waits longer after each false alarm.
- **Keeping every head up to date can go before the chase.** Over 10,000 processes it never finished.
  That held for the single checker too.
- **A run of over 1,500 processes should be spread at once.** Wherever one checker keeps up, it has the
  lower delay and takes well under half the CPU. So only a checker that is really out of CPU gives way.

## From lanes to shares

Once a checker used all of its node's cores, a run needed more nodes only when those were too few. So spreading under way went, with its gauges and the hand-over from the old split, and so did the wide
lanes. The spread now follows at the start from the roster and the cores. Its rule was first one core for each 1,000 processes. One share of 10,030 fell behind at 6.5M, and six held 9M, so it is now one for 300. Twelve nodes of 2 cores have not been measured against three. [Splitting](splitting.md) has since replaced that rule.
