# When more nodes help

## The problem

In an overloaded fleet on separate machines, a third checker stepped in, and then the run was split. The cost rose from 20
to 31 cores, and the delay still grew. The checkers were waiting for the stores, and each new one was a further reader.
Yet a share whose two racers had lost half their cores got no help at all, if the run was spread.

The rules asked only whether checkers were behind, and never whether another node could do better.

## Options

| option | outcome |
| --- | --- |
| No third checker while both racers are behind | Not enough: work would never move off slow machines |
| Step in on trial, and back out if it gains nothing | Not built. The trial is a transfer and a catch-up, at the worst moment |
| Compare the records that each node reads a second | Not built. A node that does not check has no such figure |
| **Compare the cores that each node has** | Chosen |
| Drop automatic splits | Not done. They are documented, and a run that mostly matches does gain |

A node has the cores that it uses, and those that are idle and open to it. Equal machines then have equal figures, however
busy their checkers are. Nodes on one full machine have less than the racers. The JVM's own load would not do: it takes no
account of the cores that a process is pinned to.

A third checker needs 1.4 times a racer's cores, idle. With a share *m* of matching, two shares are 1 / (1 - *m* / 2) times
as fast: 1.14 at the old limit of a quarter, and 1.25 at the new one of 40%. Waits for the stores used to count as
matching, and no longer do.

## On real cores

Those rules had been played only on made-up health. Real runs showed these faults.

| run | what happened | change |
| --- | --- | --- |
| The fleet and its six nodes on eight cores | Two more nodes opened checkers at the same moment, as for a split, and never caught up. Their own cores counted towards the half that an heir needs | Only idle cores count. In a later run on starved cores, 25 s behind, no further checker opened |
| The same | Nothing ended that | A split whose heirs do not gain for 40 s is called off |
| Six nodes of one core, with busy loops on the racers' | One racer was replaced after 16 s, and the other never. A spare node also stores, which probably left it too little idle | All of its cores compare with all of the racer's. A late answer does not start the probation again |
| The fleet on ten machines, with those changes | The racers were 1 to 5 s behind after bursts. The run was split, was up to 11 s late for 25 s, and then kept up on four checkers of 2 cores each, for good | One burst can spoil two periods, so it takes three, or half a minute without gain. A split is called off if its donor catches up by itself. Not played there again |

With all those changes, `fault.py` was run once for each of two cases, on eight cores of a busy machine. Every answer was right.

| case | longest delay | level again after | median before; after |
| --- | --- | --- | --- |
| `racers-slow`: busy loops take most of both racers' cores, for good | 7.4 s | 23 s | 55; 76 ms |
| `nodes-join`: three nodes of one core have 2,000 watches, and three more join | 14 s | 57 s | 66; 69 ms |

A third checker beside slow racers also left them checking for ever, and the share with one node that was level. The ledger now names other racers, by a split into one
part, and the usual handover does the rest.

A run that is behind was always told to get more cores. It is now told so only if its best checker's node has none to spare.

The factors are reasoned, and not tuned.
