#!/bin/bash
# The same submission again changes nothing and finds its batch, also after an upgrade (P194, P178). That is also how a lost input is mended (P91).
# Here 7d183a9 stored a batch whose job lists a directory. CONTROL=1 lists the file in it instead. It needs cc and twinstep-7d183a9.
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
new=$TWINSTEP; TWINSTEP=$(command -v twinstep-7d183a9) || unsure "no twinstep-7d183a9"
cluster
echo 'int main(int c, char **v) { return puts(v[1]) < 0; }' | cc -w -include stdio.h -x c -o model - && mkdir trial common &&
	(cd trial && ts program add model -- ../model 1 </dev/null >>../log 2>&1) || unsure "program add"
head -c 100000 /dev/urandom >common/grid
jq -nc --arg item "common${CONTROL:+/grid}" '{name: "1", program: "model", args: ["1"], files: [$item]}' >night.jsonl
ts submit night.jsonl --batch mon >>log 2>&1 && ts pause mon >>log 2>&1 || unsure submit
sleep 1; { kill -INT $node; wait $node; } 2>/dev/null

TWINSTEP=$new; node; worker a; worker b; ts resume mon >>log 2>&1 || unsure resume
ts submit night.jsonl --batch mon --wait --out outputs >said 2>&1 || bad "the same submit exits $?: $(grep -m 1 '^twinstep:' said)"
good "the same submit found its batch"
