package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

func TestAMemberOfALaterBatchBeginsInNoSecondOfAnEarlierOne(t *testing.T) {
	d := newDesk(t)
	const command = "env -u TWINSTEP_TOKEN twinstep exec --jail-only --out runs -- ./now '{1..2}'"
	d.sh(0, `echo 'int main() { printf("%ld", time(0)); }' | cc -include stdio.h -include time.h -x c -o now - && `+command)
	isIn := func(taken []home.Seconds, member string) bool {
		second, err := strconv.ParseInt(d.read("runs/"+member+"/stdout"), 10, 64)
		d.must(err)
		return slices.ContainsFunc(taken, func(s home.Seconds) bool { return s.From <= second && second < s.To })
	}
	var m struct{ Taken []home.Seconds }
	var all map[string]json.RawMessage
	text := []byte(d.read("runs/.twinstep-exec.json"))
	d.must(json.Unmarshal(text, &m), json.Unmarshal(text, &all))
	if !isIn(m.Taken, "1") || !isIn(m.Taken, "2") {
		t.Fatalf("the memo has only %v", m.Taken)
	}
	// So it would be after a first batch of 20,000.
	now := time.Now().Unix()
	m.Taken = []home.Seconds{{From: now - 10_000, To: now + 10_000}}
	all["taken"], _ = json.Marshal(m.Taken)
	text, err := json.Marshal(all)
	d.must(err, os.WriteFile(filepath.Join(d.dir, "runs", ".twinstep-exec.json"), text, 0o666))
	if d.sh(0, "rm -r runs/2; "+command); isIn(m.Taken, "2") {
		t.Error("its second was taken")
	}
}

// Each job's file is a second older than that of the job before it, and all are newer than the trial.
func TestJobsWhoseInputsDifferInTimeBeginInOtherSeconds(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `echo 'int main() { printf("%ld\n", time(0)); }' | cc -include stdio.h -include time.h -x c -o now - && twinstep program add now --jail-only -- ./now`)
	d.sh(0, `sleep 5; now=$(date +%s); for i in 1 2 3; do
		touch -d @$((now - i)) $i; echo '{"name": "'$i'", "program": "now", "files": [{"name": "restart", "path": "'$i'"}]}'
	done >jobs; twinstep submit jobs --batch tue --out ../tue`)
	if seconds := d.sh(0, "cat ../tue/*/stdout | sort -u | wc -l"); seconds != "3\n" {
		t.Errorf("they began in only %s", seconds)
	}
}
