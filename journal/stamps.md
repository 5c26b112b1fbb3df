# Which stamp is the default

**Problem.** A user should never have to choose between `vector` and `direct`. Both give the same
answers, so the choice is one of cost. [The last section](#the-race-on-the-previous-engine) has the latest figures.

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

## The race on the previous engine

This race is of the previous engine. `./cutwatch soak --stamps KIND --seconds 15 --pairs 1 --seed S OPTIONS`, for seeds 1 to 3, at `1a9e179`. The first row had the whole
machine. The others ran two at a time, on 16 cores each, and have `--scale 0.2` unless they give another: 120 processes and 300,000
messages a second. Both kinds kept up in every run. Each cell is `vector` / `direct`, and the byte counts are medians.

| options | stamp, bytes | traffic | disk, bytes | debugger cores | rise, cores | thousands a second for each core | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--rate 250000`: 600 processes | 612 / 16 | 4.37 / 0.16 | 79 / 4.5 | 2.6-2.8 / 1.5 | 6.3-7.2 / 0.3-0.5 | 25-28 / 126-144 | 23-25 / 16-18 | 54-445 / 37-42 |
| none | 44 / 16 | 0.29 / 0.13 | 4.1 / 2.3 | 1.2-1.3 / 1.2-1.3 | 0.9-1.0 / 0.3-0.4 | 130-139 / 181-202 | 15-16 / 14-16 | 32-42 / 28-37 |
| `--shape mesh` | 204 / 16 | 1.09 / 0.15 | 4.3 / 3.8 | 1.2-1.3 / 1.2-1.3 | 2.3-2.5 / 0.3-0.8 | 79-84 / 142-192 | 16-17 / 16-17 | 35-78 / 32-39 |
| `--shape groups` | 18 / 16 | 0.13 / 0.12 | **2.0** / 2.2 | 1.1-1.2 / 1.2 | 0.3-0.4 / 0.1-0.2 | 187-217 / 211-237 | 14-15 / 14-15 | 31-34 / 31-34 |
| `--shape lagging --pairs 0` | 38 / 16 | 0.25 / 0.13 | 3.9 / 2.0 | 1.0-1.1 / 1.0-1.1 | | | 14-15 / 14-15 | 30-32 / 27-30 |
| `--payload small` | 40 / 16 | 0.82 / 0.39 | 3.4 / 2.3 | 1.1-1.3 / 1.2-1.3 | 0.7-0.9 / 0.2-0.3 | 142-161 / 189-216 | 14-15 / 14-15 | 26-33 / 33-34 |
| `--payload heavy` | 44 / 16 | 0.29 / 0.13 | 3.9 / 2.3 | 1.1-1.2 / 1.1-1.2 | 0.6-0.7 / 0.0-0.4 | 163-183 / 194-253 | 14-15 / 14 | 27-31 / 27-30 |
| `--scale 0.01 --rate 150000 --seconds 10`: 8 processes | **5.3** / 16 | **0.05** / 0.11 | **0.54** / 0.62 | 1.1-1.2 / 1.1-1.2 | 0.04-0.07 / 0.01-0.02 | 119-129 / 122-134 | 13-14 / 13-14 | 39-50 / 35-51 |

`vector` wins on bytes where a few processes talk much over ordered channels, and nearly draws in closed groups of 60.
Its stamps grow with the number of processes. Windows this short include the nodes' compilers, so they overstate CPU for both kinds.
