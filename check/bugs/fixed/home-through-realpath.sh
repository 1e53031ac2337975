#!/usr/bin/env bash
# Only the second member looks in its home, through realpath, and no file of the model speaks of a home. CONTROL=1 gives --env HOME.
. check/bugs/preamble/common.sh
enter_lab
echo 50 >"$HOME/wind"
cat >model <<'END'
#!/usr/bin/python3
import os, sys
print("wind", os.path.exists(os.path.realpath(os.path.expanduser(chr(126))) + "/wind") if sys.argv[1] == "2" else 0)
END
chmod +x model && ./model 1 >/dev/null || exit 2
timeout -s KILL ${patience:-120} twinstep exec ${CONTROL:+--env HOME} --out "$scratch/runs" -- ./model '{1..2}' </dev/null >"$scratch/log" 2>&1 ||
	unsure "exec failed"
home=$(./model 2) jail=$(cat "$scratch/runs/2/stdout")
[ "$home" = "$jail" ] || { echo "BUG: member 2 has $jail, and $home at home"; exit 1; }
echo "ok: member 2 has $jail"
