package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	screenRows = 25

	// A census lasts in proportion to its cost, so a fleet of any size takes the
	// same small share of a coordinator's time.
	censusLifePerWorker = time.Millisecond
	minCensusLife       = time.Second
)

// A census is the whole fleet, worst first. It is fetched now and then however
// many tabs are open, and a browser is sent one screen of it.
type census struct {
	mu      sync.Mutex
	takenAt time.Time
	workers []*pb.WorkerStatus
}

func (c *census) take(ctx context.Context, cluster *client.Client) ([]*pb.WorkerStatus, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.takenAt) < max(minCensusLife, time.Duration(len(c.workers))*censusLifePerWorker) {
		return c.workers, nil
	}
	var workers []*pb.WorkerStatus
	for w, err := range cluster.Workers(ctx) {
		if err != nil {
			return nil, err
		}
		workers = append(workers, w)
	}
	slices.SortFunc(workers, func(a, b *pb.WorkerStatus) int { return worstFirst(tallyOf(a), tallyOf(b)) })
	c.workers, c.takenAt = workers, time.Now()
	return workers, nil
}

// A tally sums up some workers. Faults, suspicion and drift are never added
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
}

func (t *tally) add(w *pb.WorkerStatus) {
	t.Workers++
	t.Online += min(w.Slots, 1)
	t.Slots += w.Slots
	t.Vouched += w.Worker.GetVouched()
	t.Faults += w.Worker.GetFaults()
	t.SuspicionMilli += uint64(w.Worker.GetSuspicionMilli())
	t.Drifts += w.Worker.GetDrifts()
	if w.Worker.GetTrusted() {
		t.Trusted++
	}
	if w.Worker.GetVouchedWrong() {
		t.VouchedWrong++
	}
	switch w.State {
	case "barred":
		t.Barred++
	case "limited":
		t.Limited++
	}
}

func tallyOf(w *pb.WorkerStatus) tally {
	t := tally{Name: w.Worker.GetName()}
	t.add(w)
	return t
}

// worstFirst goes by what seldom changes, so that rows stay put between refreshes.
func worstFirst(a, b tally) int {
	return cmp.Or(cmp.Compare(b.Faults, a.Faults), cmp.Compare(b.VouchedWrong, a.VouchedWrong), cmp.Compare(b.Barred, a.Barred), cmp.Compare(b.Limited, a.Limited),
		cmp.Compare(min(b.SuspicionMilli, 1), min(a.SuspicionMilli, 1)), cmp.Compare(min(b.Drifts, 1), min(a.Drifts, 1)),
		cmp.Compare(b.Workers, a.Workers), cmp.Compare(a.Name, b.Name))
}

// order puts the most of the figure that a query names first, and otherwise the worst.
func order(q url.Values) func(a, b tally) int {
	by := q.Get("sort")
	figure := func(t tally) uint64 {
		switch by {
		case "vouched":
			return t.Vouched
		case "faults":
			return uint64(t.Faults)
		case "suspicion":
			return t.SuspicionMilli
		case "drift":
			return uint64(t.Drifts)
		}
		return 0
	}
	return func(a, b tally) int { return cmp.Or(cmp.Compare(figure(b), figure(a)), worstFirst(a, b)) }
}

// screen returns the rows of the page that q asks for, and the next page or "".
func screen[R any](rows []R, q url.Values) ([]R, any) {
	from := min(number(q, "page"), len(rows))
	if to := from + screenRows; to < len(rows) {
		return rows[from:to], to
	}
	return append([]R{}, rows[from:]...), ""
}

func (a *api) owners(ctx context.Context, q url.Values) (any, error) {
	workers, err := a.fleet.take(ctx, a.cluster)
	var total tally
	byOwner := map[string]tally{}
	for _, w := range workers {
		t := byOwner[w.Worker.GetOwner()]
		t.Name = w.Worker.GetOwner()
		t.add(w)
		total.add(w)
		byOwner[t.Name] = t
	}
	owners, next := screen(slices.SortedFunc(maps.Values(byOwner), order(q)), q)
	return object{"total": total, "count": len(byOwner), "owners": owners, "nextPage": next}, err
}

func (a *api) slots(ctx context.Context, _ url.Values) (any, error) {
	fleet, err := a.cluster.Fleet(ctx)
	if err != nil {
		return nil, err
	}
	return object{"fleet": record{fleet}, "notices": report.FleetNotices(fleet)}, nil
}

// parties lists the heaviest first, since they matter most in a draw.
func (a *api) parties(ctx context.Context, q url.Values) (any, error) {
	var parties []*pb.Party
	for p, err := range a.cluster.Parties(ctx) {
		if err != nil {
			return nil, err
		}
		parties = append(parties, p)
	}
	slices.SortStableFunc(parties, func(a, b *pb.Party) int { return cmp.Compare(b.Weight, a.Weight) })
	shown, next := screen(parties, q)
	records := []record{}
	for _, p := range shown {
		records = append(records, record{p})
	}
	return object{"count": len(parties), "parties": records, "nextPage": next}, nil
}

func (a *api) workers(ctx context.Context, q url.Values) (any, error) {
	workers, err := a.fleet.take(ctx, a.cluster)
	owner, find, id := q.Get("owner"), strings.ToLower(strings.TrimSpace(q.Get("find"))), uint32(number(q, "worker"))
	var total tally
	var found []*pb.WorkerStatus
	for _, w := range workers {
		if (owner == "" || w.Worker.GetOwner() == owner) && (id == 0 || w.Worker.GetId() == id) && strings.Contains(strings.ToLower(w.Worker.GetOwner()+"/"+w.Worker.GetName()), find) {
			total.add(w)
			found = append(found, w)
		}
	}
	if before := order(q); q.Has("sort") {
		slices.SortFunc(found, func(a, b *pb.WorkerStatus) int { return before(tallyOf(a), tallyOf(b)) })
	}
	if err == nil && owner != "" && len(found) == 0 {
		err = a.findOwner(ctx, owner)
	}
	found, next := screen(found, q)
	records := []record{}
	for _, w := range found {
		records = append(records, record{w})
	}
	return object{"total": total, "workers": records, "nextPage": next}, err
}

func (a *api) findOwner(ctx context.Context, name string) error {
	for o, err := range a.cluster.Owners(ctx) {
		if err != nil || o.Owner.GetName() == name {
			return err
		}
	}
	return fmt.Errorf("%w: there is no owner %q", client.ErrNotFound, name)
}
