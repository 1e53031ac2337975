package draw

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

// everyDeal visits each way to give the tickets to the jobs with no clash.
func everyDeal(d Deal, dealt []int, used uint, visit func(dealt []int)) {
	if len(dealt) == len(d.Firsts) {
		visit(dealt)
		return
	}
	for i, p := range d.Tickets {
		if used&(1<<i) == 0 && p != d.Firsts[len(dealt)] {
			everyDeal(d, append(dealt, p), used|1<<i, visit)
		}
	}
}

// beatsDraws reports whether any colluders win any set of their own jobs more often than the bound for separate draws.
func beatsDraws(d Deal) bool {
	for colluders := 1; colluders < 1<<len(d.Weights); colluders++ {
		deals, wins := 0.0, make([]float64, 1<<len(d.Firsts))
		everyDeal(d, nil, 0, func(dealt []int) {
			won := 0
			for j, p := range dealt {
				won |= colluders >> p & (colluders >> d.Firsts[j]) & 1 << j
			}
			deals++
			for some := won; some > 0; some = (some - 1) & won {
				wins[some]++
			}
		})
		var total, theirs uint64
		for p, weight := range d.Weights {
			total, theirs = total+weight, theirs+weight*uint64(colluders>>p&1)
		}
		for jobs, times := range wins {
			bound := 1.0
			for j, a := range d.Firsts {
				if jobs>>j&1 == 1 && times > 0 {
					bound *= min(1, float64(theirs-d.Weights[a])/float64(Needed(total-d.Weights[a], d.Share)))
				}
			}
			if times > deals*bound+1e-9 {
				return true
			}
		}
	}
	return false
}

func TestNoFairDealGivesColludersBetterOddsThanDrawsWhateverTheWeights(t *testing.T) {
	r, fair, rightlyRefused := rand.New(rand.NewPCG(1, 2)), 0, 0
	for fair < 150 {
		d := Deal{Weights: make([]uint64, 4+r.IntN(3)), Share: []float64{0.25, 0.5, 0.5, 0.75}[r.IntN(4)]}
		for p := range d.Weights {
			d.Weights[p] = r.Uint64N(40)
		}
		for range 3 + r.IntN(4) {
			d.Firsts, d.Tickets = append(d.Firsts, r.IntN(len(d.Weights))), append(d.Tickets, r.IntN(len(d.Weights)))
		}
		if d.Fair() {
			if fair++; beatsDraws(d) {
				t.Fatalf("%+v is taken for fair", d)
			}
		} else if rightlyRefused < 20 && beatsDraws(d) {
			rightlyRefused++
		}
	}
	if rightlyRefused < 20 {
		t.Error("the test cannot tell an unfair deal")
	}
}

// Party 1 cannot check the jobs that it has started, so its one ticket would fall on one of its accomplice's two.
func TestAPartyCannotSteerItsTicketByGoingFirstInTheOtherJobs(t *testing.T) {
	d := Deal{Share: DefaultShare}
	for p := range 20 {
		d.Firsts, d.Tickets, d.Weights = append(d.Firsts, p), append(d.Tickets, p), append(d.Weights, 10)
	}
	if !d.Fair() {
		t.Error("an even deal is refused")
	}
	for j := range d.Firsts {
		d.Firsts[j] = min(j/2, 1)
	}
	if d.Fair() {
		t.Error("it is taken for fair")
	}
}

func TestEveryDealWithNoClashIsEquallyLikely(t *testing.T) {
	const shuffles = 200_000
	d, r := Deal{Firsts: []int{0, 0, 1, 2, 3}, Tickets: []int{0, 1, 1, 2, 4}}, rand.New(rand.NewPCG(1, 2))
	ways, all, got := map[string]float64{}, 0.0, map[string]float64{}
	everyDeal(d, nil, 0, func(dealt []int) { ways[fmt.Sprint(dealt)]++; all++ })
	for range shuffles {
		got[fmt.Sprint(d.Shuffle(r))]++
	}
	for dealt, n := range ways {
		if want := shuffles * n / all; math.Abs(got[dealt]-want) > 4*math.Sqrt(want) || len(got) != len(ways) {
			t.Errorf("%s came %v times, and not %.0f", dealt, got[dealt], want)
		}
	}
}
