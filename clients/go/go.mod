module cutwatch

go 1.19
