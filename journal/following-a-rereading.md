# Following a rereading

## The problem

When a quarter of the fleet's hosts returned after 30 s, [racers on separate machines were never level again](failures-at-the-peak.md#late-hosts).
Replays had hidden that, since they wait for the checker. `replay DIRECTORY outage-4-30` does not: history comes by the clock, and the late part at twelve times its pace.
In the table below all hosts returned at once. They now return over 6 s, since [real ones do](#hosts-return-one-by-one).

**Method.** One checker with four threads played a recording of the fleet: 130 s, 189M messages, 1,000 watches and no retention. It had four cores of a busy machine.
A racer on a virtual machine has about 2.4 cores, and pays half as much again for each message. So the *slow* plays had two cores, and a patch made each step count 1.3 times.

The roofline is one pass over the outage, beside what arrives meanwhile. Live, the checker takes about 0.8 cores. On four that allows 30 × 0.8 / 3.2 = 7.5 s, and on the slow two about 30 s.
**The target of 5 s is missed,** and needs a cheaper live path.

## What each change gained

Each row adds to those before it, and each figure is one play.

| change | level after, on four cores | slow |
| --- | --- | --- |
| before | 47 s | |
| walkers follow the rereading's lists of changes | no nearer after 18 s | |
| a scout keeps no changes of its absentees | 25 s | |
| the parts of an `ALL` move up at each landmark of the walk | no nearer after 14 s | |
| the rereading goes back for a walker that is behind it | 9.0; 9.5; 11.3 s | never |
| a strained checker drops its scouts, and reads nothing new | not strained | 26 s |

- **Scans.** Each of 82 shares merged a cursor in each history, and those cursors were half of the walk. The pages that a walk builds now have lists of changes, as new ones do.
  A scan that has caught up with them follows those lists. Drawing the changes fell from 24% of the samples to 4%.
- **That alone gained nothing,** because there was no heap for the lists' changes. The scouts had it: they kept the returning hosts' changes, which they never take, and looked at each again at every turn.
- **`ALL idle@*`** lets its parts sit rounds out, since they can [leap](leaps.md). Far behind they cannot, so both such watches decoded all of the outage from blocks, fell behind the others, and then had it encoded again for themselves.
- **One rereading serves whoever starts it.** In one play an `ALL` had started it just before the return. The largest watch stood a little earlier, and went through all of the outage with no hearers or landmarks.
  It now goes back once the blocks have cost as much as a start, and each time waits twice as long.

## A checker with little room

With the first changes, two clusters of real machines were still never level. Their racers walked at about the run's pace, and their scouts were 10 to 20 s late too. The slow play showed the same.
While a watch walks, new history is encoded and matched for the scout, and later encoded and matched again. So a checker needs twice the live cost only to stand still. Scouts also double the tables of keys, which then no longer fit their cache: 25,000 to 100,000 pages missed a second, against about 14,000.

| option | outcome |
| --- | --- |
| Always drop the scouts at the return | Not built. One late host of 300 would then delay every match, on any machine |
| Drop a scout that is late itself | Not built. A scout can be on time, and leave the walk less than the run's pace |
| Each racer walks only the shards that it leads | Not built. The other half needs a second rereading, and has no cover meanwhile |
| **Measure the walk's pace for 3 s, and below twice the run's mean give up the double work** | Chosen. The factors are reasoned, and not tuned |

The price is that all matches wait, the unaffected ones too, until the walk is nearly done.

At first reading waited only while the rereading lasted. `ReturningHostsTest` then relapsed: the index ran off through its backlog while the watch was still in its last pages, and all was encoded twice again. It now waits until each such share has been level once.

Both real runs were also **split** in three while they caught up. Each heir copied about 1.8 GB, and had the same outage to go through. A backlog that a late host brings no longer counts towards a split.

## Hosts return one by one

That build was **worse** on the next real machines: the walk went at a tenth of the run's pace. The stack dumps showed scouts, nearly all of them in eliminations on blocks.
The likely cause is that hosts reconnect over several seconds. Whenever those that were back had been read, every scout was replaced, and went through the whole outage again. One such step took 5.7 s.
A replay with staggered returns did replace 54 scouts, but did not reproduce the eliminations. There the changes below gained nothing: 47 s against 46, and 35 against 39 with only the first, on two crowded cores.

- A scout is not replaced while history waits to be read, nor before a pass would have ended. That at most doubles the wait of a host that returns while another stays away.
- A scout whose absentees are back, and which has been behind for 3 s, is dropped. It also rests while others are late and there is a backlog.

**The spare threads are gone.** Each millisecond in a read of the store called in another thread. But most such reads are local, and take a core. Racers of 4 cores had 10 to 13 threads at work, beside their stores. [The patch](../measuring/experiments/backlogs/spare-threads.patch) brings them back, and applies to `8de000bc`.

**`FarBlocks` stays.** A patch made half of the replay's histories far: bytes over 2 s old took 2 ms unless announced, as on a node with no room for its cache. On four cores of a crowded machine, the checker was level
after 23.5 and 26.8 s with it, and 28.7 without. It waited 7,700 and 8,700 times against 13,100, and fetched 310 and 316 MB against 228. So it saves a third of the waits, and its gain in time is within the noise.
On an earlier build, one play with only `FarBlocks` took 22.6 s, and one with only the spare threads 23.9. Those with both and with neither were stopped unfinished, so **the spare threads were not timed alone.**

## On separate machines

Six nodes of 4 cores ran `soak --shape fleet --retain 60`, with 75 hosts cut off for 30 s. Each figure is one run, on machines of its own. The answers were right wherever a run was judged.

| build | level after the return |
| --- | --- |
| before | never, in seven runs |
| the lists, and going back | never, in two |
| and strain, until the rereading ends | never, in one. After a stall of all nodes for 6 s: 20 s |
| and until each share is level | 35 s; and 85 s where the host took up to 62% of a node's cores |
| and the rules for scouts, and no spare threads | 45 s; and 65 s where the run was 1 to 4 s behind before the fault |

The machines differ by more than the last two builds, so **the rules for scouts show no gain by themselves.** They stay since the third row's collapse was of renewed scouts.
The run's mean pace and the period of 3 s came later, and were only replayed.

**One rule lost.** Once blocks had paid for a rereading, further walkers waited for the next step, which starts it. That removed steps of 1.6 s, in which all 82 shares took a turn on blocks. But the replay on two cores took 30 s with it
and 29 without, and 300 narrow watches spent 9% more than `LateHostTest` allows. `8de000bc` has it, in `Revisit.walkFrom`.

No node stepped in, and the last two runs were not split.

## Checking it

Small runs fit one pass, so the property tests would hardly reach any of this. A third of their checkers now have every scan reread, in passes of 8 to 256 bytes. That found two faults at once, before either had landed.

- A pending instance is tried again only when its matcher has passed a change. A follower also gets further by a pass with none, so a match was missed. Such a pass now counts.
- A follower of a rereading that had ended started the next, and so on for ever.

## The racers' files

They had grown to 3.6 and 5 GiB. `handled-twice` has a row for each request's key, 37,000 a second, until a trim frees it. A watch that is behind holds trimming back, and its scout has a copy of the whole table.
The slow play that was never level ended with 1,043 MiB, and the other had 303 MiB when it was level. A snapshot keeps one more version of each page that has changed since, and new keys change them all. No leak was found.
