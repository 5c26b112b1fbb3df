# Permits that pass from holder to holder

## Problem

Ten permits of a key go from holder to holder by way of a third process, among 600. `AT LEAST 11 permit[$k]@*` did not get through five seconds of that in 35, though the same watch with `HOLDS` kept up.
[More questions and a longer list](bursts.md) had not helped.

## How the cause was found

At the cover's first failure, I printed the key's log: each hold, its link, and which holds follow it. One process had three holds, and two of them never ended.
It had got two permits, and the log took [each repeated raise for another hold](bugs/repeated-raise-leaves-a-hold-open.md). No search could have mended that, and it hid three more causes.

## What each change gained

Counted effort a message, on one second of the form `holders` of `measuring/benchmarks/tokens`, with 1,500 other messages a process. With `HOLDS` it is 27.4. The machine was shared, so times are left out.

| step | rises that went to the join, of the first 40,000 | effort |
| --- | --- | --- |
| A repeated raise begins no hold | 278 | 236.5 |
| 16,384 questions in place of 64, before the chain that is one too many | 21 | 52.7 |
| Lost: six listed holds for each chain in place of two. Every rise reads the whole list | 0 | 98.3 |
| Lost: 24 for each chain | 0 | 396.0 |
| Paths go through retired holds, which keep their links. Short paths and quick questions come first | 0 | 28.0 |
| Lost: asking the landmarks first; sorting the tails; not preferring a process's own | 0 | 27.7-27.8 |
| Only the latest hold of a chain that fits is tried, and short paths reach a little further back | 0 | 26.6 |

## Thirty permits

That much stalled again on a load that I had not tuned to: 30 permits in `PermitsEffortTest` took 470 times the effort of `HOLDS`.

While there is room, a chain is begun after two questions. So the cover may have more chains than it needs, and the augmenting path that would show it starts at an earlier chain's head, not at the newcomer.
The 53rd rise failed with nearly all its questions left. The cover then never recovered: a busy key's newcomers keep every chain going, so none follows a second tail by chance. A real match leaves it in the same state.

| step | effort of the test's run, millions |
| --- | --- |
| `HOLDS`, for comparison | 11.0 |
| With a chain too many, a second augmenting path to the newcomer frees one, which is closed | 445 |
| Before it begins the chain that is one too many, the cover looks for a place for each recent head | 10.0 |
| Not chosen: a full search before every new chain | 10.0 |

The second path is not sought with twice as many chains as a match needs. Where 300 holders never talk, it raised a rise's effort from under 2,000 to 17,809.
It also always fails among groups that never talk, where it made a backlog ten times as costly (`SlowWatchesTest`). So failed tries now get at most a third of a shard's effort.
The full search would charge each key that is far from its limit for the costly answer no.

With 50 permits, quick paths of up to four moves failed about once in 1,000 rises. Four times the questions ended that at an effort of 295 million, and paths of up to eight moves, which I chose, at 156.

## What is left

- The cost grows steeply with the permits that are all in use and passed on in this way: 5 million for 25, 10 for 30, 156 for 50. With 80 the cover failed even with four times the questions.
  `HOLDS` did not finish the run with 50 in 25 s. Permits that a server hands out are not affected.
- A closed chain's end is recent, so the next few dozen rises may not follow it, and go to the join.
- `Chains`, for `HOLDS`, has neither of the two steps above, and still repeats the idea of `ChainCover`.
