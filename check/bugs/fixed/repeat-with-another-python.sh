#!/usr/bin/env bash
# exec of a script that begins with '#!/usr/bin/env python3' is repeated after another virtual environment has been activated. CONTROL=1 names python3 in the command.
. check/bugs/preamble/lab.sh
for v in 1 2; do
	/usr/bin/python3 -m venv --without-pip "$scratch/env$v" || exit 2
	echo "SENSITIVITY = $v.5" >"$(echo "$scratch/env$v"/lib/python3*/site-packages)/physics.py"
done
printf '#!/usr/bin/env python3\nimport sys, physics\nprint(int(sys.argv[1]) * physics.SENSITIVITY)\n' >model.py; chmod +x model.py
run() { PATH=$scratch/env$1/bin:$PATH ts exec --out "$scratch/runs" -- ${CONTROL:+python3} ./model.py '{1..2}' || unsure "exec failed"; }
run 1; [ "$(cat "$scratch/runs/2/stdout")" = 3.0 ] || unsure "the first output is wrong"
run 2; got=$(cat "$scratch/runs/2/stdout") want=$(PATH=$scratch/env2/bin:$PATH ./model.py 2)
[ "$got" = "$want" ] || { cat "$scratch/log"; echo "BUG: exec exited 0 with $got, from the old environment, and the command gives $want"; exit 1; }
echo "ok: the members ran again"
