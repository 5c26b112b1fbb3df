# Hosts that pause for a moment

**Problem.** One run of the fleet on separate machines [was 26 s behind](where-the-time-goes.md#with-one-way-of-reading), and its matching took twice the usual time.
In the worse runs some pages were 0.9 to 1.4 s late, since the machines' hosts took their cores away.

**Result.** That run had another cause: a stall of all nodes, after which 300 shippers dialled again and other nodes stepped in. But the search found that short pauses double the matching, and that is mended.

## What a pause costs

A history was late after about 0.16 s. Every matcher that it held then sent a [scout](scouts.md), which is a copy of itself, and matched the same changes again once the history came.

The fleet's recording was replayed on three busy cores, with a quarter of its hosts held back for 0.4 s of every second. Each row is one run of 15 s, with one burst, by a racer that [leads half](leading-half.md).
Delays are from the last start to the finding. Those over a second are of the trailing half, after it had run out of room.

| | effort a record | CPU, ns a record | delay in ms at 50, 90 and 99% |
| --- | --- | --- | --- |
| no pauses | 5.0 | 337 | 38; 62; 119 |
| pauses, as before | 11.2, and 15.6 under a profiler | 560 | 53; 356; 1,623 |
| the same with only two hosts of 300 | 12.0 | 683 | 48; 243; 1,812 |
| no scouts at all | 7.4 | 497 | 83; 410; 1,562 |
| always wait for 1 s | 5.6 | 415, under a profiler | 63; 354; 485 |
| **wait as long as the longest recent pause** | **5.7** | **353** | **53; 353; 465** |

So scouts made next to nothing sooner. Within 0.4 s a late host is in the past of most events anyway.

A fixed second would slow every real outage's start. So a pause counts only if it lasted 0.25 to 0.8 s and rounds were then prompt again, which leaves out a host that always lags. It fades within a minute.
The first pause still sends its scouts. The price is that a host which fails just after such a pause holds detections up for as much as 0.9 s, and not 0.4.

## Nodes that step in for nothing

On six overloaded nodes with three shares, `status` showed two racers that did not answer in time, and two others that checked two shares each. On three, the third node opened a checker and closed it again.
A node now waits 15 s, and not one, if the racer that does answer is overloaded. A keeper that is behind with a share of its own no longer starts at the first silence. Neither was timed.

**Wrong guess.** Hosts that start one after another were suspected too. A start that was spread over 5 s took 8.2 units a record over its first 30 s, against 5.0, and left no backlog.
