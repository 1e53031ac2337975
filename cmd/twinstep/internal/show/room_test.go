package show

import (
	"strings"
	"testing"
)

func TestAWaitForRoomSaysWhatToType(t *testing.T) {
	const reason = "no worker has room for a job that needs 65 GB of memory and 66 GB of disk"
	if advice := forRoom("mon", reason); !strings.Contains(advice, "`twinstep cancel mon`") || !strings.Contains(advice, "--memory") {
		t.Errorf("the advice is %q", advice)
	}
	for _, other := range []string{"no worker is online", reason + ", mostly for its 9 steps; give workers a larger --disk"} {
		if advice := forRoom("mon", other); advice != "" {
			t.Errorf("%s: the advice is %q", other, advice)
		}
	}
}
