# The cost of Python's calls

## Problem

[Committing in one step](bugs/python-signal-handler-hangs-threads.md) made calls safe in signal handlers, and three to four times as slow as in 0.3.0.
A change made about 45 calls of Python functions, and none had much over a tenth of the time.

## Options

`measuring/benchmarks/python-calls.py`, in µs of CPU with Python 3.11, on a shared machine with a load average of 70 to 100. Each change is alone, and each figure is the best of three runs.
Runs differed by up to 1 µs, and a few by far more.

| change | send | receive | change |
| --- | --- | --- | --- |
| none | 5.4 | 13.2 | 13.4 |
| a stamp reads the state, with no draft | 2.5 | 13.0 | 13.5 |
| the iterators that pause the collector are made once | 5.5 | 12.0 | 12.3 |
| known room is remembered, and x86 needs no fence between stores | 5.4 | 12.1 | 12.1 |
| the state has slots, and is copied by position | 4.7 | 12.4 | 12.8 |
| short numbers and ASCII text are encoded at once | 5.4 | 12.9 | 12.6 |
| a stamp is hashed as two words | 5.2 | 13.1 | 14.0 |
| not kept: the state's dictionary is copied | 5.1 | 12.6 | 12.9 |
| not kept: no context manager around an event | 5.3 | 12.8 | 11.7 |
| not kept: numbers in place of the enum | 5.4 | 12.8 | 12.6 |
| not kept: one closure fewer | 5.4 | 12.7 | 13.1 |
| all but the dictionary | 2.2 | 9.8 | 8.9 |

The guess was that the one step was the cost. It takes only 1.5 µs. The rest was the layers of a draft, which trimming could not halve.

## Choice

With direct stamps, a call that is one record in the present block builds its steps itself, and commits them in the same way. Any other call, and one that is overtaken, makes a draft.
`test_direct_recorder.py` holds the two ways to the same files, and the tests of nested calls run on both.

| three runs, side by side | send | receive | a stamp with no news | change | keyed change |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 1.4-1.6 | 5.3-5.7 | 2.3-2.5 | 4.3-4.5 | 5.3-5.6 |
| before | 5.6-5.8 | 13.1-13.6 | 6.5-6.8 | 13.3-13.9 | 15.1-15.4 |
| after | 2.1-2.2 | 7.3-7.4 | 2.6-2.7 | 6.2-6.5 | 7.0-7.3 |

What remains over 0.3.0 is about the cost of the one step, and of the guards against forks and teardown. Vector stamps still make drafts.
