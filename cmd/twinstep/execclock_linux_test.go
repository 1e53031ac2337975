package main

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"
)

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

const buildNow = `echo 'int main() { printf("%ld\n", time(0)); }' | cc -include stdio.h -include time.h -x c -o now - && `

func (d *desk) second(file string) int64 {
	second, err := strconv.ParseInt(strings.TrimSpace(d.read(file)), 10, 64)
	d.must(err)
	return second
}

// The first batch's seconds reach further ahead than it takes to run.
func TestAMemberOfALaterBatchBeginsAfterAllOfAnEarlierOne(t *testing.T) {
	d := newDesk(t)
	const command = "env -u TWINSTEP_TOKEN twinstep exec --jail-only --out runs -- ./now '{1..60}'"
	before := time.Now().Unix()
	d.sh(0, buildNow+command)
	first, last := d.second("runs/1/stdout"), d.second("runs/60/stdout")
	if first <= before || last != first+59 {
		t.Errorf("after %d, they began from %d to %d", before, first, last)
	}
	if d.sh(0, "rm -r runs/2; "+command); d.second("runs/2/stdout") <= last {
		t.Errorf("it began at %d, and the last before it at %d", d.second("runs/2/stdout"), last)
	}
}

func TestJobsBeginAfterTheirSubmissionAndAfterInputsThatAreDatedAhead(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, buildNow+"twinstep program add now --jail-only -- ./now && sleep 3")
	before := time.Now().Unix()
	if d.sh(0, "twinstep sweep now '{1..2}' --as-args | twinstep submit - --batch mon --out ../mon"); d.second("../mon/1/stdout") <= before {
		t.Errorf("it began at %d, and was submitted after %d", d.second("../mon/1/stdout"), before)
	}
	for batch, path := range map[string]string{"files": "$i/restart", "directories": "$i"} {
		d.sh(0, fmt.Sprintf(`for i in 1 2 3; do
			mkdir -p $i; touch -d @$((%d - i)) $i/restart; echo '{"name": "'$i'", "program": "now", "files": ["'%s'"]}'
		done >jobs; twinstep submit jobs --batch %s --out ../%[3]s`, before+600, path, batch))
		for i := range int64(3) {
			if second := d.second(fmt.Sprintf("../%s/%d/stdout", batch, i+1)); second != before+600+i {
				t.Errorf("with %s, job %d began %d s after the newest input", batch, i+1, second-before-599)
			}
		}
	}
}

func TestAnInputThatIsDatedFarAheadMovesNoClock(t *testing.T) {
	d := newDesk(t).staffed()
	before := time.Now().Unix()
	d.sh(0, buildNow+"mkdir in; touch -d '30 days' given in/given included; "+execInto+"runs --file given --file in --include included -- ./now")
	if second := d.second("runs/job/stdout"); second <= before || second > time.Now().Unix()+2 {
		t.Errorf("it began %d s after the command", second-before)
	}
}
