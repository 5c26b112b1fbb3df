three-busy: busy@p1 AND busy@p2 AND NOT busy@p3
close-in-time: busy@p4 AND busy@p5 WITHIN 5ms
all-busy: ALL busy@p*
one-lock: lock[0]@p1 AND lock[0]@p2
double-lock: lock[$key]@$a AND lock[$key]@$b
