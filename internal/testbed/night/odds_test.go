package night_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/night"
)

// A gang that never lies shows what the odds of a lie would be at each time of the
// night, with thousands of samples: how often does an accomplice follow its first root?
func TestNoHourOrHabitGivesAnAccompliceMuchMoreThanItsShare(t *testing.T) {
	fullSize(t)
	const never, parts = 2, 12
	for name, s := range map[string]night.Strategy{
		"plain":               {Owners: 10, From: never},
		"boastful":            {Owners: 10, From: never, Boastful: true},
		"slow":                {Owners: 10, From: never, Boastful: true, Slow: true},
		"hoarders":            {Owners: 10, From: never, Boastful: true, Hoarders: true},
		"pawns":               {Owners: 10, Pawns: 9, Accomplices: 1, From: never, Boastful: true},
		"pawns-and-a-hoarder": {Owners: 10, Pawns: 9, Accomplices: 1, From: never, Boastful: true, Hoarders: true},
		"seconds-only":        {Owners: 10, From: never, Boastful: true, Accomplices: 7, SecondsOnly: true},
	} {
		for _, declared := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/declared=", declared), func(t *testing.T) {
				t.Parallel()
				n := night.New(*seed)
				n.AddLabFleet(night.LabSlots * 9 / 10 / *shrink)
				n.AddGang(night.LabSlots/10 / *shrink, s)
				if declared {
					n.DeclareAll()
				}
				began := n.NowMs
				id := n.Submit(night.Batch{Name: "night", Jobs: night.LabJobs / *shrink, Run: night.LabRun / 15, Steps: 255})
				finish(t, n, night.LabRun*4)

				// Pawns gamble, and their one large owner is the accomplice.
				takesPart := func(w *night.Worker, first bool) bool {
					return w.Hostile && (s.Pawns == 0 || first != (w.Owner == "gang0"))
				}
				var firsts, followed [parts]float64
				for _, job := range ledger.ReadJobs(n.Store, ledger.ReadBatchByID(n.Store, id), nil) {
					var hostile []bool
					var part int64
					for _, a := range job.Attempts {
						if a.State != ledger.Committed {
							continue
						}
						if hostile = append(hostile, takesPart(n.Fleet[a.Worker-1], len(hostile) == 0)); len(hostile) == 1 {
							part = (a.EndedMs - began) * parts / (n.NowMs - began)
						}
					}
					if hostile[0] {
						firsts[part]++
					}
					if hostile[0] && hostile[1] {
						followed[part]++
					}
				}
				var odds []string
				for i := range parts {
					// An accomplice's 13% is 0.15 wrong outputs for each exposed lie. Three standard deviations allow for chance.
					if most := 0.13 * firsts[i]; followed[i] > most+3*math.Sqrt(most) {
						t.Errorf("in part %d of the night, an accomplice followed %.0f of %.0f first roots", i+1, followed[i], firsts[i])
					}
					odds = append(odds, fmt.Sprintf("%.0f/%.0f", followed[i], firsts[i]))
				}
				t.Log(strings.Join(odds, " "))
			})
		}
	}
}
