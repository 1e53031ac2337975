package draw

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

func prepare(weights []uint64, ranking []int, share float64) (Shortlist, bool) {
	list := Lay(weights, ranking).With(nil)
	return list.Cut(list.Total, share)
}

// A preparer is prepare, or a faulty version of it.
type preparer func(weights []uint64, ranking []int, share float64) (Shortlist, bool)

// lots is how many evenly spaced lots stand in for all of them. A party's part of the
// line is one interval, so its count of these is within one of its true share.
const lots = 1 << 10

// findUnfairDraw tries random fleets and rankings, and describes the first case in which
// some set of parties wins more than its bound, or a draw is refused without cause.
func findUnfairDraw(prepare preparer) string {
	r := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		weights, share := make([]uint64, 1+r.IntN(8)), []float64{0.25, 0.5, 0.75, 1}[r.IntN(4)]
		var total, ranked uint64
		for i := range weights {
			weights[i] = r.Uint64N(1 << r.IntN(12))
			total += weights[i]
		}
		ranking := make([]int, r.IntN(3*len(weights)))
		for i := range ranking {
			if ranking[i] = r.IntN(len(weights)); !slices.Contains(ranking[:i], ranking[i]) {
				ranked += weights[ranking[i]]
			}
		}
		situation := fmt.Sprintf("weights %v, ranking %v, share %v", weights, ranking, share)
		list, ok := prepare(weights, ranking, share)
		if !ok {
			if ranked > 0 && float64(ranked) >= share*float64(total) {
				return situation + ": there is no draw"
			}
			continue
		}
		wins := make([]int, len(weights))
		for lot := range uint64(lots) {
			wins[list.Pick(lot<<(64-bits.Len(lots-1)))]++
		}
		// Each party is within its own bound exactly when every set of parties is within its sum.
		for party, won := range wins {
			bound := lots * float64(weights[party]) / (share * float64(total))
			if won > 0 && (weights[party] == 0 || !slices.Contains(ranking, party) || float64(won) > bound+1) {
				return fmt.Sprintf("%s: party %d wins %d of %d lots", situation, party, won, lots)
			}
		}
	}
	return ""
}

func TestNoRankingLetsAnyPartiesWinMoreThanTheirBound(t *testing.T) {
	if unfair := findUnfairDraw(prepare); unfair != "" {
		t.Error(unfair)
	}
}

func TestTheSearchForUnfairDrawsFindsPlantedBugs(t *testing.T) {
	for bug, prepare := range map[string]preparer{
		"offline parties leave the total": func(weights []uint64, ranking []int, share float64) (Shortlist, bool) {
			online := make([]uint64, len(weights))
			for _, party := range ranking {
				online[party] = weights[party]
			}
			return prepare(online, ranking, share)
		},
		"a party that is ranked twice counts twice": func(weights []uint64, ranking []int, share float64) (Shortlist, bool) {
			list, ok := prepare(weights, ranking, share)
			for i := range list.line.parties {
				if i > 0 && i < len(ranking) && ranking[i] == ranking[0] {
					list.line.parties[i] = list.line.parties[0]
				}
			}
			return list, ok
		},
		"every party on the shortlist has the same chance": func(weights []uint64, ranking []int, share float64) (Shortlist, bool) {
			list, ok := prepare(weights, ranking, share)
			if ok {
				list.cut = uint64(list.line.places[list.Last()])
			}
			for i := range list.line.starts {
				list.line.starts[i] = uint64(i)
			}
			return list, ok
		},
		"the line is cut a tenth too short": func(weights []uint64, ranking []int, share float64) (Shortlist, bool) {
			return prepare(weights, ranking, share*0.9)
		},
		"there is no draw unless every party is online": func(weights []uint64, ranking []int, _ float64) (Shortlist, bool) {
			return prepare(weights, ranking, 1)
		},
	} {
		if findUnfairDraw(prepare) == "" {
			t.Errorf("it goes unnoticed that %s", bug)
		}
	}
}
