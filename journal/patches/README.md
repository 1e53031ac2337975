# Oracles and reactions that were tried in place of spans

Each patch is for the simulator. Copy `xp/xp.go.txt` to `internal/xp/xp.go`, and name the switches in the variable X, as in `X=,shut,beside, measure/simulator.py many_lost --seeds 100`.

| patch | applies to | switches |
| --- | --- | --- |
| `oracles.patch` | ac8176e7 | `fin0`, `allfin`, `lost0`, `beside`, `half`, `third`, `third0`, `disp0`, `shut`, `shut2`, `close`, `nolost`, `noord`, `anyfin`, `short`, `hfirst`, `many` |
| `takeover.patch` | 91ef59d5 | `take`, `par` |
| `draws.patch` | 17f0cecf | `left`, `one`, `o0`, `w1`, `w2` |
| `owed.patch` | 17f0cecf | `owed`, `always` |
| `known.patch` | ac8176e7 | `known`, `t11`, `pick` |
| `steal.patch` | ac8176e7 | `steal` |
