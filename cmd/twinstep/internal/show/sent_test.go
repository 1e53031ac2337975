package show

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

func TestTheListOfWhatIsSentIsShortAndNamesTheLabsOwn(t *testing.T) {
	files := map[string]uint64{"/lab/in/passwords": 1, "/lab/heat.py": 1, "/usr/local/bin/model": 1, "/etc/ld.so.cache": 1, "/etc/model.conf": 1}
	for n := range 100 {
		for _, format := range []string{"/lab/in/%d.nml", "/usr/lib/python3/dist-packages/p%d/a.py", "/lab/venv/lib/python3/site-packages/numpy/%d.py", "/lab/venv/lib/python3/site-packages/ours/%d.py"} {
			files[fmt.Sprintf(format, n)] = 1
		}
	}
	const want = `Workers will be sent 405 files (405 B), and their owners can read them:
      100 B  100 files of the system's software
        2 B  /etc/{ld.so.cache,model.conf}
        1 B  /lab/heat.py
      100 B  /lab/in/0.nml, and 99 more with other numbers
        1 B  /lab/in/passwords
      200 B  /lab/venv/lib/python3/site-packages/{numpy,ours} (200 files)
        1 B  /usr/local/bin/model`
	if got := strings.Join(Sent(files, new(home.Tree), false), "\n"); got != want {
		t.Errorf("it says:\n%s", got)
	}
	if lines := Sent(files, new(home.Tree), true); len(lines) != 1+len(files) {
		t.Errorf("--all gives %d lines for %d files", len(lines), len(files))
	}
}
