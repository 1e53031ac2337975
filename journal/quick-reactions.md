# Which quick reactions pay

## The simulator was too kind
