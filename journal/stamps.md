# Which stamp is the default

**Problem.** A user should never have to choose between `vector` and `direct`. Both give the same
answers, so the choice is one of cost. [Performance](../docs/performance.md) has the present figures.

| load | `vector` | `direct` |
| --- | --- | --- |
| 600 processes, at `7cf69fe` | holds 250,000 messages/s | at 1.5M the checker fell behind: p50 20.0, 6.8 and 8.9 s |
| 600 processes, `96b6c8e` against `408785b`, three runs | 17,543 to 18,417 a core at 250,000/s; 612 bytes; a rise of 7 cores | 350,073 to 394,742 a core at 1.5M/s; 16 bytes |
| 120 processes, one run | 127,491 a core; 44 bytes | 163,858; 16 bytes |
| the same, full mesh | 72,311; 210 bytes | 108,486 |
| groups of 60 | 125,942; 18 bytes | 133,853 |
| 64-byte payloads | 102,745; 40 bytes | 118,727 |
| heavy-tailed payloads | 121,649; 44 bytes | 149,165 |
| consumers a minute late | 38 bytes | 16 bytes |
| 8 processes, 150,000 messages/s | 95,917; 5.3 bytes | 84,145; 16 bytes |

The second row compares two commits as well as two kinds: `vector` was not run at 600 processes on
the later one, and would share some of its gains. Its stamps and traffic (4.4 times the
application's own) rule it out there either way.

**Wrong guess.** `direct` makes the checkers work for each message, so its nodes should cost more.
At 120 processes they did only on the mesh (1.98 cores against 1.64). Storage and Raft outweigh the
checker there, and the kinds differ mostly in the application.

**Run again** at `1a9e179`, in turn and three times each, with both kinds at 600 processes on one commit. At 250,000 messages a second
`vector` gave 25,165 to 28,187 a core and `direct` 125,801 to 143,711, so the kind explains a factor of five. The nodes' extra cost on
the mesh did not come back (1.25 to 1.34 cores against 1.22 to 1.32), nor did `vector`'s lead in CPU at 8 processes: both were the noise of one run.

**Choice.** `direct`. Its size is fixed, it needs no ordered channel, and where it loses, it loses
11 bytes a message.
