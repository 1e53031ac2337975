#!/usr/bin/env bash
# The second member asks whether its home has a file that it was given in its folder. CONTROL=1 leaves the trigger out.
. check/bugs/preamble/common.sh
enter_lab
cat >model <<'END'
#!/usr/bin/python3
import os, sys
print(os.path.exists(os.path.expanduser("~/m.cfg")) if sys.argv[1] == "2" else 0)
END
chmod +x model
echo 1 >given
[ -n "${CONTROL:-}" ] && name=other || name=m.cfg
timeout -s KILL ${patience:-120} twinstep exec --file "$name=given" --out "$scratch/runs" -- ./model '{1..2}' </dev/null >"$scratch/log" 2>&1 ||
	unsure "exec failed"
home=$(./model 2) jail=$(cat "$scratch/runs/2/stdout")
[ "$home" = "$jail" ] || { echo "BUG: member 2 has $jail, and $home at home"; exit 1; }
echo "ok: member 2 has $jail"
