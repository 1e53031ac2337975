package main

import "testing"

func TestAJobCanCopyAnIncludedFolderOfOutputs(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, execInto+"exp2 -- ./model '{1..2}'")
	d.sh(0, execInto+"exp2 -- ./model '{1..1}'")
	d.sh(0, "mkdir -p exp1/1; echo 0 >exp1/1/result.txt")
	d.script("post.sh", "set -e; cp -r exp$1 work; cat work/*/result.txt; rm -r work")
	d.sh(0, "twinstep program add post --clean-env --include exp2 -- ./post.sh 1 && twinstep sweep post '{1..2}' --as-args | twinstep submit - --batch post --out ../post")
	d.has("../post/2/stdout", "seed=1\n")
	for range 2 { // the names that are left out are no change to the folder
		d.sh(0, "twinstep exec --clean-env --all --out ../both --include exp2 -- ./post.sh '{1..2}' >../said 2>&1 && ! grep 'exp2/[.]' ../said || { cat ../said; exit 1; }")
		d.has("../both/2/stdout", "seed=1\n")
	}
}
