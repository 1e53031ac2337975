package dashboard

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinstep/twinstep/client"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// A census lasts in proportion to its cost, so a fleet of any size takes the
	// same small share of a coordinator's time.
	censusLifePerWorker = time.Millisecond
	minCensusLife       = time.Second
	// Slow, lost and refuted runs are those of the newest batches. A node keeps what it has read of eight.
	countedBatches = 5
)

// A census is the whole fleet at one moment.
type census struct {
	workers, owners *listing
	total           tally
	basis           basis
}

// A basis says whose runs have been counted.
type basis struct {
	Batches []string `json:"batches"`
	// A node is still reading one that is not among those.
	Partial bool `json:"partial"`
}

// A censusTaker fetches one now and then however many tabs are open, and a browser is sent one screen of it.
type censusTaker struct {
	mu       sync.Mutex
	latest   *census
	until    time.Time
	statuses []*pb.WorkerStatus
	troubles map[string]trouble // by batch
}

// A trouble is what a batch's timeline says against machines.
type trouble struct {
	slow    []*pb.SlowMachine
	failing []*pb.FailingMachine
	// It holds for good if the batch had ended, unless that has had an alarm since.
	endedMs int64
	alarms  uint32
}

func (t *censusTaker) take(ctx context.Context, cluster *client.Client) (*census, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	stale := !time.Now().Before(t.until)
	if !stale && !t.latest.basis.Partial {
		return t.latest, nil
	}
	if stale {
		var statuses []*pb.WorkerStatus
		for w, err := range cluster.Workers(ctx) {
			if err != nil {
				return nil, err
			}
			statuses = append(statuses, w)
		}
		t.statuses = statuses
	}
	basis, err := t.readTroubles(ctx, cluster)
	if err != nil {
		return nil, err
	}
	if t.latest = newCensus(t.statuses, t.troubles, basis); stale {
		t.until = time.Now().Add(max(minCensusLife, time.Duration(len(t.statuses))*censusLifePerWorker))
	}
	return t.latest, nil
}

// readTroubles waits only briefly for a batch that a node has yet to read. The node reads on, and has it for a later call.
func (t *censusTaker) readTroubles(ctx context.Context, cluster *client.Client) (basis, error) {
	found, err := cluster.FindBatches(ctx, &pb.FindBatchesRequest{})
	if err != nil {
		return basis{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	counted, troubles := basis{Batches: []string{}}, map[string]trouble{}
	for _, progress := range found.Batches[:min(len(found.Batches), countedBatches)] {
		b := progress.Batch
		known, has := t.troubles[b.Name]
		if b.EndedMs == 0 || known.endedMs != b.EndedMs || known.alarms != b.Alarms {
			if slow, failing, err := cluster.TroubledMachines(ctx, b.Name); err == nil {
				known, has = trouble{slow, failing, b.EndedMs, b.Alarms}, true
			}
		}
		if has {
			troubles[b.Name], counted.Batches = known, append(counted.Batches, b.Name)
		}
		counted.Partial = counted.Partial || !has
	}
	t.troubles = troubles
	return counted, nil
}

func newCensus(statuses []*pb.WorkerStatus, troubles map[string]trouble, counted basis) *census {
	workers, owners := make(map[uint32]*tally, len(statuses)), map[string]*tally{}
	for _, w := range statuses {
		workers[w.Worker.GetId()] = tallyOf(w)
	}
	for _, trouble := range troubles {
		for _, m := range trouble.slow {
			if t := workers[m.Id]; t != nil {
				t.TimesAsLong = max(t.TimesAsLong, m.TimesAsLong)
			}
		}
		for _, m := range trouble.failing {
			if t := workers[m.Id]; t != nil {
				t.Lost, t.Refuted = t.Lost+m.LostRuns, t.Refuted+m.RefutedRuns
			}
		}
	}
	c := &census{basis: counted}
	for _, t := range workers {
		if owners[t.owner] == nil {
			owners[t.owner] = &tally{Name: t.owner}
		}
		owners[t.owner].add(t)
		c.total.add(t)
	}
	c.workers, c.owners = newListing(slices.Collect(maps.Values(workers))), newListing(slices.Collect(maps.Values(owners)))
	return c
}

// A tally sums up one worker or several. Faults, suspicion and drift are never added
// together, since only the first is blame.
type tally struct {
	Name           string `json:"name"`
	Workers        uint32 `json:"workers"`
	Online         uint32 `json:"online"`
	Slots          uint32 `json:"slots"`
	Vouched        uint64 `json:"vouched"`
	Faults         uint32 `json:"faults"`
	SuspicionMilli uint64 `json:"suspicionMilli"`
	Drifts         uint32 `json:"drifts"`
	Barred         uint32 `json:"barred"`
	Limited        uint32 `json:"limited"`
	Trusted        uint32 `json:"trusted"`
	VouchedWrong   uint32 `json:"vouchedWrong"`
	Refuted        uint32 `json:"refuted"`
	Lost           uint32 `json:"lost"`
	// That of the slowest, in its slowest batch. Zero if none was slow.
	TimesAsLong float64 `json:"timesAsLong"`

	// Only one worker's has these.
	Status          *record `json:"status,omitempty"`
	id              uint32
	owner, searched string
}

func tallyOf(status *pb.WorkerStatus) *tally {
	w := status.Worker
	return &tally{
		Name: w.GetName(), Workers: 1, Online: min(status.Slots, 1), Slots: status.Slots,
		Vouched: w.GetVouched(), Faults: w.GetFaults(), SuspicionMilli: uint64(w.GetSuspicionMilli()), Drifts: w.GetDrifts(),
		Barred: oneIf(status.State == "barred"), Limited: oneIf(status.State == "limited"), Trusted: oneIf(w.GetTrusted()), VouchedWrong: oneIf(w.GetVouchedWrong()),
		Status: &record{status}, id: w.GetId(), owner: w.GetOwner(), searched: strings.ToLower(w.GetOwner() + "/" + w.GetName()),
	}
}

func oneIf(is bool) uint32 {
	if is {
		return 1
	}
	return 0
}

func (t *tally) add(w *tally) {
	t.Workers, t.Online, t.Slots, t.Vouched = t.Workers+w.Workers, t.Online+w.Online, t.Slots+w.Slots, t.Vouched+w.Vouched
	t.Faults, t.SuspicionMilli, t.Drifts = t.Faults+w.Faults, t.SuspicionMilli+w.SuspicionMilli, t.Drifts+w.Drifts
	t.Barred, t.Limited, t.Trusted, t.VouchedWrong = t.Barred+w.Barred, t.Limited+w.Limited, t.Trusted+w.Trusted, t.VouchedWrong+w.VouchedWrong
	t.Refuted, t.Lost, t.TimesAsLong = t.Refuted+w.Refuted, t.Lost+w.Lost, max(t.TimesAsLong, w.TimesAsLong)
}

// signs lists what speaks against some workers, the gravest first. Runs that were lost of late, as suspicion shows, come before
// slowness, and older ones after it. Suspicion fades, so only whether there is any counts, and rows stay put.
func (t *tally) signs() [10]uint32 {
	suspected, tenthsAsLong := oneIf(t.SuspicionMilli > 0), uint32(min(10*t.TimesAsLong, 1e9))
	return [...]uint32{t.Faults, t.VouchedWrong, t.Barred, t.Refuted, t.Drifts, suspected * t.Lost, tenthsAsLong, t.Lost, t.Limited, suspected}
}

func (t *tally) troubled() bool { return t.signs() != new(tally).signs() }

func worstFirst(a, b *tally) int {
	mine, theirs := a.signs(), b.signs()
	if order := cmp.Or(slices.Compare(theirs[:], mine[:]), cmp.Compare(b.Workers, a.Workers)); order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.id, b.id))
}

// figures are the columns that a page may sort by.
var figures = map[string]func(*tally) float64{
	"vouched":   func(t *tally) float64 { return float64(t.Vouched) },
	"faults":    func(t *tally) float64 { return float64(t.Faults) },
	"suspicion": func(t *tally) float64 { return float64(t.SuspicionMilli) },
	"drift":     func(t *tally) float64 { return float64(t.Drifts) },
	"refuted":   func(t *tally) float64 { return float64(t.Refuted) },
	"lost":      func(t *tally) float64 { return float64(t.Lost) },
	"slow":      func(t *tally) float64 { return t.TimesAsLong },
	"trusted":   func(t *tally) float64 { return float64(t.Trusted) },
}

// A listing sorts its rows once for each order that is asked for.
type listing struct {
	mu     sync.Mutex
	sorted map[string][]*tally
}

func newListing(rows []*tally) *listing {
	slices.SortFunc(rows, worstFirst)
	return &listing{sorted: map[string][]*tally{"": rows}}
}

// by returns the rows with the most of a figure first, and otherwise the worst. Nobody may change them.
func (l *listing) by(name string) []*tally {
	l.mu.Lock()
	defer l.mu.Unlock()
	figure := figures[name]
	if figure == nil {
		return l.sorted[""]
	}
	if l.sorted[name] == nil {
		l.sorted[name] = slices.Clone(l.sorted[""])
		slices.SortStableFunc(l.sorted[name], func(a, b *tally) int { return cmp.Compare(figure(b), figure(a)) })
	}
	return l.sorted[name]
}
