#!/usr/bin/env bash
# The trial reads a variable that is taken to be only about speed, and the second member prints it. CONTROL=1 passes it with --env.
. check/bugs/preamble/common.sh
mkdir "$scratch/lab" "$scratch/home" && cd "$scratch/lab" || exit 2
export HOME=$scratch/home OMP_NUM_THREADS=50
cat >model <<'END'
#!/usr/bin/python3
import os, sys
threads = os.environ.get("SDAERHT_MUN_PMO"[::-1], 0)
print("threads", threads if sys.argv[1] == "2" else 0)
END
chmod +x model && ./model 1 >/dev/null || exit 2
timeout -s KILL ${patience:-120} twinstep exec ${CONTROL:+--env OMP_NUM_THREADS} --out "$scratch/runs" -- ./model '{1..2}' </dev/null >"$scratch/log" 2>&1 ||
	unsure "exec failed"
home=$(./model 2) jail=$(cat "$scratch/runs/2/stdout")
[ "$home" = "$jail" ] || { echo "BUG: member 2 has $jail, and $home at home"; exit 1; }
echo "ok: member 2 has $jail"
