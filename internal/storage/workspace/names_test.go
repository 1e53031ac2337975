package workspace

import "testing"

func TestANameWithADateIsTheLabsOwn(t *testing.T) {
	for name, want := range map[string]bool{
		"b.incomplete-20260105": false, "b.incomplete-88c8937c": false, ".stale-1": false, ".stale-2026": false,
		".stale-202601": false, ".stale-20260105": false, ".partial-2026010512": false,
		"b" + IncompleteMark + "20260106": true, ".stale-twinstep-2026": true, ".stale-3141592653": true, ".stale-98765432": true,
	} {
		if IsBookkeeping(name) != want {
			t.Errorf("%s counts as twinstep's: %v", name, !want)
		}
	}
}
