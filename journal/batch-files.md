# Reading a batch file strictly and quickly

The night is timed from `submit` to the last downloaded output. The figures were taken on a busy 32-core machine.

Decoding a line into a struct lets a repeated field replace the first, and ignores the case of a field's name. Both would
run a night other than the one that the file seems to describe.

| 40,000 lines (`go test -bench . ./internal/batchfile`) | time | commit |
| --- | --- | --- |
| `json.Decoder`, token by token | 360 ms | af897c7 |
| `json.Valid`, then a walk over the flat object | 111 ms | 123ab4f |

I had guessed that tokens would cost little more than a struct. The walk is no longer, and a fuzz test holds it to what
`encoding/json` reads. The whole `submit` of 40,000 jobs to three nodes took 0.6 s.
