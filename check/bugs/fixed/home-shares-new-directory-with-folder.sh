#!/usr/bin/env bash
# The second member makes a directory in its home that the folder has too, and finds in it what it has written to the folder's. CONTROL=1 gives --env HOME.
. check/bugs/preamble/common.sh
enter_lab
cat >model <<'END'
#!/usr/bin/python3
import getpass, os, sys
if sys.argv[1] == "2":
    os.makedirs(os.path.expanduser("~/data"), exist_ok=True)
    open("data/own", "w").close()
    print(os.path.exists(os.path.expanduser("~/data/own")))
END
chmod +x model && ./model 1 >/dev/null || exit 2
run() { timeout -s KILL ${patience:-120} twinstep exec ${CONTROL:+--env HOME} --include data --out "$scratch/runs" -- ./model '{1..2}' </dev/null >"$scratch/log" 2>&1; }
mkdir data
run || { grep -q 'wrote to .*/home/data' "$scratch/log" || unsure "exec failed for another reason"; fine "member 2 failed by name"; }
home=$(./model 2) jail=$(cat "$scratch/runs/2/stdout")
[ "$home" = "$jail" ] || { echo "BUG: member 2 has $jail, and $home at home"; exit 1; }
echo "ok: member 2 has $jail"
