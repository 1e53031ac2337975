#!/usr/bin/env bash
# Each member asks a library for the name of its user, and only the second prints it.
. check/bugs/preamble/common.sh
enter_lab
cat >model <<'END'
#!/usr/bin/python3
import getpass, os, sys
user = getpass.getuser()
print(user if sys.argv[1] == "2" else 0)
END
chmod +x model && ./model 1 >/dev/null || exit 2
run() { timeout -s KILL ${patience:-120} twinstep exec --out "$scratch/runs" -- ./model '{1..2}' </dev/null >"$scratch/log" 2>&1; }
export USER=ada LOGNAME=ada
run || unsure "exec failed"
home=$(./model 2) jail=$(cat "$scratch/runs/2/stdout")
[ "$home" = "$jail" ] || { echo "BUG: member 2 has $jail, and $home at home"; exit 1; }
echo "ok: member 2 has $jail"
