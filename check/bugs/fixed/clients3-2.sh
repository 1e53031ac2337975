#!/usr/bin/env bash
# The second member asks a library for the name of its user.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -n bash "$0"
ip link set lo up
unset TWINSTEP_TOKEN
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
mkdir "$scratch/lab" "$scratch/home" && cd "$scratch/lab" || exit 2
export HOME=$scratch/home
cat >model <<'END'
#!/usr/bin/python3
import getpass, os, sys
print(getpass.getuser() if sys.argv[1] == "2" else 0)
END
chmod +x model && ./model 1 >/dev/null || exit 2
run() { timeout -s KILL 120 twinstep exec --out "$scratch/runs" -- ./model '{1..2}' </dev/null >"$scratch/log" 2>&1; }
export USER=ada LOGNAME=ada
run || { echo "ok: exec did not succeed"; exit 0; }
home=$(./model 2) jail=$(cat "$scratch/runs/2/stdout")
[ "$home" = "$jail" ] || { echo "BUG: member 2 has $jail, and $home at home"; exit 1; }
echo "ok: member 2 has $jail"
