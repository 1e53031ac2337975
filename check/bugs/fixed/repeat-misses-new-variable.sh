#!/usr/bin/env bash
# A variable whose name is in none of the model's files is set after a finished exec.
. check/bugs/preamble/common.sh
enter_lab
cat >model <<'END'
#!/usr/bin/python3
import getpass, os, sys
print(os.environ.get("DNIWZQ"[::-1]) if sys.argv[1] == "2" else 0)
END
chmod +x model && ./model 1 >/dev/null || exit 2
run() { timeout -s KILL ${patience:-120} twinstep exec --out "$scratch/runs" -- ./model '{1..2}' </dev/null >"$scratch/log" 2>&1; }
run || exit 2
export QZWIND=50
run || { grep -q 'would not travel: QZWIND' "$scratch/log" || unsure "exec failed for another reason"; fine "it was refused by name"; }
home=$(./model 2) jail=$(cat "$scratch/runs/2/stdout")
[ "$home" = "$jail" ] || { echo "BUG: member 2 has $jail, and $home at home"; exit 1; }
echo "ok: member 2 has $jail"
