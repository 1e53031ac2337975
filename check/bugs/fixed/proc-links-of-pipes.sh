#!/usr/bin/env bash
# Member 2 asks which paths in /proc are links, and whether two are the same. CONTROL=1 asks only about a file that has a name.
. check/bugs/preamble/lab.sh
cat >model <<END
#!/usr/bin/python3
import os, sys
if sys.argv[1] == "2":
    print(os.path.islink("/proc/self/fd/%d" % os.open("field", os.O_CREAT)))
    if not "${CONTROL:-}":
        print(os.path.islink("/proc/self/fd/%d" % os.pipe()[0]), os.path.islink("/proc/self/"), os.path.samefile("/proc/self", "/proc/%d" % os.getpid()))
END
chmod +x model
ts exec --out "$scratch/runs" -- ./model '{1..2}' || unsure "exec failed"
got=$(xargs <"$scratch/runs/2/stdout") want=$(./model 2 | xargs)
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
