ports: [7411]
rules:
  - hold: working
    during: Turns.work
    key: $1
