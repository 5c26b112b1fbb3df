# Raft allows this: a leader that is paused or cut off does not know that it has been replaced.
two-leaders: leader@$a AND leader@$b

# Raft forbids this.
two-leaders-in-one-term: leads[$term]@$a AND leads[$term]@$b

# Both states do occur, so only the stamps show that a campaign always ends before it is followed.
followed-before-elected: campaigns[$reign]@$a AND follows[$reign]@$b
