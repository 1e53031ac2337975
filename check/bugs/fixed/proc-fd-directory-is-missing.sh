#!/usr/bin/env bash
# Member 2 asks whether the directory of its descriptors exists. CONTROL=1 asks for one of them.
. check/bugs/preamble/lab.sh
cat >model <<END
#!/usr/bin/python3
import os, sys
if sys.argv[1] == "2":
    print(os.path.exists("/proc/self/fd${CONTROL:+/1}"))
END
chmod +x model
ts exec --out "$scratch/runs" -- ./model '{1..2}' || unsure "exec failed"
got=$(cat "$scratch/runs/2/stdout") want=$(./model 2)
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
