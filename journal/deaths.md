# When a process died

## The problem

Three wrong answers had one cause: a history did not say when its process died.

- `WITHIN` took a restart as the end of the dead process's intervals. A leader that died, and came back 3 s later,
  "overlapped on the wall clock" with one that led in between. The oracle had the same mistake, so no test saw it.
- The last sighting lived in the shipper's memory. A new shipper, or a successor that restarted before the seal, knew only the
  last record's time, and a real overlap ended `never-held`. A checker that had been told of the sighting disagreed with one that had not.
- A live detection is made before the next sighting of an idle holder, so its verdict on the wall clock stayed unknown.

## Options

| option | outcome |
| --- | --- |
| keep sightings in the store, durably | rejected: an answer would depend on more than the histories' bytes, and on which copy was read |
| the probe writes a heartbeat | rejected: a paused process writes none, yet holds its flags; and Python's probe has no thread |
| a new record type | rejected: all 16 types are taken, so it needs history format 2 |
| the shipper notes sightings in the spool, and the seal's argument says how much later the process was found dead | chosen. Every reader already took any argument but 0 as an end, and the field in the spool was 0, so both formats stay at version 1 |
| a successor writes only the last sighting before its RESTART | rejected: between taking the lock and writing, the shipper would sight the successor and credit the dead process. So it seals first, without showing that it lives |

A death is thus two times, last seen and found dead. `FOR` needs the first as a lower bound of an end, and `WHILE ALIVE` both.

`WHILE ALIVE` is `WITHIN 0` for the intervals that a death, or a gap, cut short. Unlike `WITHIN` it rules out no earlier interval of the
same process, so the index by key cannot prune by it. It later came to rule out
[every interval of a life that was killed](bugs/kill-of-lock-user-is-false-alarm.md), and then [of any life that has ended](outages.md).

## Judging a head

The elimination drops an interval only by the later time. Once the heads match by it, each is judged by the earlier time,
raised to the latest event that its process heard of. A head that falls short is dropped if the stretch is at most a second, and is otherwise a gap.
So a gap appears only where a match depends on it. `DeathsTest` holds that to the oracle in both directions.

Counting only the *starts of the present heads* as heard is not monotone: a later start could rescue a head that was already dropped.
Counting every event of the instance's processes gives one number for each death. It is capped at the time found dead, because the index
of a watch with variables prunes by ends that rise along a history. The cap matters only where one host's clock is ahead of another's.

## The verdict on an overlap

Holding a detection until the next sighting would add up to 100 ms to it, and for ever with the shipper away. Amending it in the ledger would make
detections mutable. A final report reads the ends from the stored histories instead, with the verifier's reader (`FinalOverlaps`).
A node does that for its own reports, and the command for the pages that it puts together.
