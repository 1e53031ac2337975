#!/usr/bin/env bash
# Member 2 asks Python for the real path of an open file, by way of /proc/self/fd. It gets the link's own. CONTROL=1 uses readlink.
. check/bugs/preamble/lab.sh
cat >model <<END
#!/usr/bin/python3
import os, sys
if sys.argv[1] == "2":
    with open("field", "w") as f:
        print(os.path.basename($([ -n "${CONTROL:-}" ] && echo os.readlink || echo os.path.realpath)("/proc/self/fd/%d" % f.fileno())))
END
chmod +x model
ts exec --out "$scratch/runs" -- ./model '{1..2}' || unsure "exec failed"
got=$(cat "$scratch/runs/2/stdout") want=$(./model 2)
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
