# Forcing the ledger: a command in place of a file

**The problem.** When the ledger has no majority and never will, a user must say which disks it should go on from. That was the empty file `ledger/voter/is-current`. A file on the disk that it speaks of
is backed up and restored with that disk. It [retracted a detection](bugs/leftover-is-current-retracts-a-detection.md) that way. The fix compared the file's times with the copy's, and then
[threw away a true word](bugs/chown-discards-is-current.md) after a `chown`. The fix for that compared birth times. An image of the device still brought the file back with every time in order.
And creating a file shows the user nothing of what it costs.

| option | why not, or why |
| --- | --- |
| A file that names the log's last entry | an image has that log too |
| A file that names the boot or the process | it is then no more than a message to a running node, with no answer |
| A flag of `cutwatch node` | it stays in a unit file or a pod's template, and then counts at every start |
| An offline command that rewrites one directory as a new cluster | it cannot ask the other voters, so it cannot show what is given up or pick the best of several backups. Runs and stores would need new identities |
| **A request to the running node, kept in its memory** | chosen. Nothing is written, so nothing can come back |

**What is shown.** A node knows where its own log ends, the furthest commit that any node that answers has seen, and which voters are silent or empty. It cannot know what a silent voter has, and says so.
It does not list the runs or detections that it would keep: before it votes, it has applied only its snapshot, so the list would be too short.

The consent carries the end of the log that was shown, and does not cover a shorter one. It is spent when the node votes or hears of a leader. A node that names a leader may have lost it a moment ago,
so the node tries a commit before it answers that nothing needs forcing.

**What it costs.** The nodes must run before they are forced, so a restore has one step in another order. The rules of admission did not change, and the code that dated the file is gone.

**A wrong guess.** The command first used the ordinary client. That asks only nodes that are ready, which is just what these are not.
