# A leader that is paused does not know that it has been replaced.
two-leaders: leading@$a AND leading@$b WHILE ALIVE
two-in-one-epoch: leads[$epoch]@$a AND leads[$epoch]@$b
# Only the stamps of the controllers' port keep this from holding.
applied-early: applied[$epoch]@$a > committed[$epoch]@$b
