package main

import "testing"

func TestAGatheringWhoseTrialWasGivenItsSamplesMayReadObservations(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("bias.sh", "cat obs/result.txt member_*/result.txt; exit 0")
	d.sh(0, "mkdir obs ../sample; echo 0 | tee obs/result.txt ../sample/result.txt")
	d.sh(0, "twinstep program add m --jail-only -- ./model 1 && twinstep sweep m '{1..2}' --as-args | twinstep submit - --batch mon --wait")
	gather := func(sample string) string {
		return "twinstep program add bias --clean-env --file " + sample + `=../sample -- ./bias.sh && echo '{"name": "all", "program": "bias", ` +
			`"files": [{"output_of": "mon/*", "from": "result.txt", "name": "member_*/result.txt"}]}' | twinstep submit - --batch bias --out ../out`
	}
	for _, other := range []string{"tables", "member_0/tables"} {
		d.says(2, gather(other), "has obs/result.txt from its trial")
	}
	d.sh(0, gather("member_0"))
	d.has("../out/all/stdout", "0\nseed=1\nseed=2\n")
}
