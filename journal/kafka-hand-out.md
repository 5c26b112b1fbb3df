# When a Kafka record is received

## Problem

`poll` returns many records at once. If all their stamps are accepted then, what the program does for the first is ordered after the sending of the last, and a race between them is hidden.
So the adapter tried to accept each record when the program looked at it. It wrapped every record, kept the unread ones in a table by thread, consumer and topic, and had the probe call it before each change of a flag.

That took a new rule for each new way to hold a batch, and each rule undid another:
[a copy](bugs/W7-kafka-batch-copied.md), [a copy known by its topic](bugs/kafka-copied-batch-by-topic-false-alarm.md), [skipped records](bugs/kafka-skipped-records-fill-heap.md),
[a buffer](bugs/kafka-buffer-across-polls-hides-overlap.md), [two consumers](bugs/kafka-older-record-cancels-a-newer-one.md), [a copy by partition](bugs/kafka-copy-by-partitions-hides-overlap.md).
Five tests still failed, two of them with false alarms.

## Why no guess can be right

A producer sends a job, lowers its flag, and sends a grant. A consumer copies both into a list, reads the job, and raises its flag.

- In one execution it raises the flag because of the job. Had the poll ended between the two records, both would have held. That is a bug.
- In the other it raises the flag because the list has two entries. That is correct.

Both make the same calls to Kafka and to the probe. A pool's thread that reads one record, raises a flag and reads the next is in the same position, as is any buffer.
So one of each pair gets the other's answer. A receive that is recorded too early can only lose an overlap that did not happen, while one that is too late raises a false alarm.

## Options

| Option | Result |
| --- | --- |
| Go on guessing | About 400 lines, a hook in the probe's every call, and the false alarms |
| Accept all in `poll` | Simplest. But with two sends at most 2 ms apart, an earlier trial saw 0 of 100 polls end between them, so the plain loop's bug would never be found |
| **Accept at the first call that tells of the record** | Chosen. The iterator tells of one record at a time, and all else tells of the whole batch |
| The same, but `records(partition)` accepts only that partition | Not built. A list tells of its size, so the loop by partition would gain only races across partitions, and an empty list says that the batch's records are elsewhere |

`cutwatch.program.accepts` gives the choice to the one party that knows. It is off by default, because a program that forgets the call gets false alarms.

The adapter's interceptor was last, so that the program's own would not accept a whole batch by looking through it. By this rule they should: they may act on what they see. It is now first.

## What is left

- **Deserializers** run inside `poll`, before any interceptor, and a record that fails in one reaches no interceptor at all. The adapter gets no call, so a consumer that acts there has the records of one that never got the message.
- **Offsets.** `position`, `endOffsets` and a jump in offsets tell that a record exists, and bring no header. A program that acts on that has the records of one that acts on a timer.
- **A commit** adds only the broker's marker. The consumer gets the same bytes whether the producer lowered its flag before the commit or after it, so a match that depends on that is a gap.
  One doubt in `poll` stands for all of a batch's commits, since each came before that moment.
- **A producer without the adapter** may be outside the run, so its records are only counted.
- **The constructor of a batch** that Kafka 4 has marked for removal is the only one in earlier clients. The adapter links it only there. To drop it would mean accepting all in `poll` for every 2.x and 3.x user.
