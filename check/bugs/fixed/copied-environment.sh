#!/usr/bin/env bash
# Only the second member of a Python model reads a variable, whose name is in none of its files, from a copy that every member makes. CONTROL=1 passes it with --env.
. check/bugs/preamble/common.sh
mkdir "$scratch/lab" "$scratch/home" && cd "$scratch/lab" || exit 2
export HOME=$scratch/home QZWIND=50
cat >model <<'END'
#!/usr/bin/python3
import os, sys
settings = dict(os.environ)
print("wind", settings.get("DNIWZQ"[::-1], 0) if sys.argv[1] == "2" else 0)
END
chmod +x model && ./model 1 >/dev/null || exit 2
timeout -s KILL ${patience:-120} twinstep exec ${CONTROL:+--env QZWIND --clean-env} --out "$scratch/runs" -- ./model '{1..2}' </dev/null >"$scratch/log" 2>&1 ||
	{ grep -q 'copies its whole environment.*QZWIND' "$scratch/log" || unsure "exec failed for another reason"; fine "it was refused by name"; }
home=$(./model 2) jail=$(cat "$scratch/runs/2/stdout")
[ "$home" = "$jail" ] || { echo "BUG: member 2 has $jail, and $home at home"; exit 1; }
echo "ok: member 2 has $jail"
