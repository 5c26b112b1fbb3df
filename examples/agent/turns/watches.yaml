two-at-work: working[$file]@$a AND working[$file]@$b
