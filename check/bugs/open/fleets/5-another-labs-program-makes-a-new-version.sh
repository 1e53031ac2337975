#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/common.bash"
# A user whose token has no lab repeats `program add model` and `submit`. The lab ice has a program called model too; with CONTROL=1 it is called other.
cluster; ts token create --role submitter --lab ice --name ian >ice.token 2>/dev/null
TWINSTEP_TOKEN=$(cat ice.token) HOME=$scratch/ian add_model "$([ -n "${CONTROL:-}" ] && echo other || echo model)" --arg 7
job a model 1000 >mon.jsonl; mkdir ours; cp model ours
night() { (cd ours && ts program add model -- ./model) >said 2>&1 && ts submit mon.jsonl --batch mon >said 2>&1; }
night || unsure "$(cat said)"
sleep 2
night && good "the same commands find their batch"
grep -q 'already exists' said || unsure "$(cat said)"
bad "the unchanged program has $(ts program --json | jq -s 'map(select(.name == "model")) | length') versions, and submit says: $(head -1 said)"
