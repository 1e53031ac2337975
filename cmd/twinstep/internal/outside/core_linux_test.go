package outside

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestAProgramSeesOneCoreAsInTheJail(t *testing.T) {
	var status strings.Builder
	cmd := exec.Command("cat", "/proc/self/status")
	cmd.Stdout = &status
	if err := runOnOneCore(cmd, nil, time.Hour); err != nil || !regexp.MustCompile(`Cpus_allowed_list:\s+\d+\n`).MatchString(status.String()) {
		t.Error(status.String(), err)
	}
}
