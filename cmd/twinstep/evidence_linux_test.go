package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/local"
)

// The model fills 24 MB from a large input and a small one, and keeps stirring them.
const largeModel = `cc -w -O1 -static -o large -xc - <<'END'
#include <stdio.h>
unsigned long cells[3 << 20];
__attribute__((noinline)) void day(void) {
	for (long i = 1; i < 3 << 20; i++) cells[i] = cells[i] * 31 + cells[i - 1] + i;
}
int main(void) {
	fread(cells, 1, 1 << 20, fopen("table", "r")), fread(cells + 999999, 1, 9, fopen("forcing", "r"));
	for (int i = 0; i < 30; i++) day();
	printf("%lu\n", cells[(3 << 20) - 1]);
}
END
head -c 100k /dev/urandom >table; echo warm >forcing; twinstep program add large --jail-only --function day --every 1 -- ./large
echo '{"name": "run", "program": "large", "files": ["table", "forcing"]}' >jobs`

func TestAnOwnerGetsSmallEvidenceOfALargeState(t *testing.T) {
	for _, absent := range []bool{false, true} {
		t.Run(fmt.Sprint("absent=", absent), func(t *testing.T) {
			d := newDesk(t).replays(false)
			eve, err := d.AddWorker(t.Context(), local.Worker{Name: "eve", Owner: "eve", Slots: 1, Misbehave: "lie:step=12"})
			d.must(err)
			d.sh(0, largeModel+"\ntwinstep submit jobs --batch night")
			d.until("the liar has committed", func() bool { return strings.Contains(d.sh(0, "twinstep job night run --json"), `"committed"`) })
			if absent {
				eve.Kill()
			}
			d.staffed().replays(true).until("there is a verdict", func() bool { return strings.Contains(d.sh(0, "twinstep verdicts --json"), "eve") })
			var checkpoint struct{ CA string }
			d.must(json.Unmarshal([]byte(d.sh(0, "twinstep wait night >/dev/null 2>&1; twinstep checkpoint --json 2>/dev/null")), &checkpoint))
			verify := " >proof && env -u TWINSTEP_TOKEN twinstep verify proof --ca " + checkpoint.CA
			proves := func(line string, leastBytes, mostBytes int) {
				t.Helper()
				said, size := d.sh(0, line), len(d.read("proof"))
				if !strings.Contains(said, "got step 12 wrong") || strings.Contains(said, "--carry inputs") != (size > 10e6) || size < leastBytes || size > mostBytes {
					t.Errorf("%s\nhas %d bytes, and says:\n%s", line, size, said)
				}
			}
			proves("TWINSTEP_TOKEN=$(twinstep owner add eve --expires 1h 2>/dev/null) twinstep evidence 1 --carry inputs"+verify, 100e3, 10e6)
			proves("twinstep evidence 1"+verify, 24e6, 50e6)
			proves("twinstep evidence 1 --carry nothing"+verify+" --worker-data "+eve.Disk(), 0, 10e3)
			if said := d.sh(1, "twinstep evidence 1 --carry nothing"+verify); !strings.Contains(said, "--carry inputs") {
				t.Errorf("with no inputs at hand:\n%s", said)
			}
			d.sh(2, "twinstep evidence 1 --carry all")
		})
	}
}
