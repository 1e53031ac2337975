package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const screenRows, worstWorkers = 25, 8

// screen returns the rows of the page that q asks for, and the next page or "".
func screen[R any](rows []R, q url.Values) ([]R, any) {
	from := min(number(q, "page"), len(rows))
	if to := from + screenRows; to < len(rows) {
		return rows[from:to], to
	}
	return append([]R{}, rows[from:]...), ""
}

func (a *api) owners(ctx context.Context, q url.Values) (any, error) {
	c, err := a.fleet.take(ctx, a.cluster)
	if err != nil {
		return nil, err
	}
	owners, next := screen(c.owners.by(q.Get("sort")), q)
	worst := []*tally{}
	for _, t := range c.workers.by("") {
		if len(worst) == worstWorkers || !t.troubled() {
			break
		}
		worst = append(worst, t)
	}
	return object{"total": c.total, "count": len(c.owners.by("")), "owners": owners, "worst": worst, "basis": c.basis, "nextPage": next}, nil
}

func (a *api) slots(ctx context.Context, q url.Values) (any, error) {
	fleet, err := a.cluster.Fleet(ctx)
	if err != nil {
		return nil, err
	}
	return object{"fleet": record{fleet}, "notices": report.FleetNotices(fleet, viewersClock(q))}, nil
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

func (a *api) labs(ctx context.Context, q url.Values) (any, error) {
	labs := []record{}
	for lab, err := range a.cluster.Labs(ctx) {
		if err != nil {
			return nil, err
		}
		labs = append(labs, record{lab})
	}
	shown, next := screen(labs, q)
	return object{"count": len(labs), "labs": shown, "nextPage": next}, nil
}

func (a *api) workers(ctx context.Context, q url.Values) (any, error) {
	c, err := a.fleet.take(ctx, a.cluster)
	if err != nil {
		return nil, err
	}
	owner, find, id := q.Get("owner"), strings.ToLower(strings.TrimSpace(q.Get("find"))), uint32(number(q, "worker"))
	var total tally
	var found []*tally
	for _, t := range c.workers.by(q.Get("sort")) {
		if (owner == "" || t.owner == owner) && (id == 0 || t.id == id) && strings.Contains(t.searched, find) {
			total.add(t)
			found = append(found, t)
		}
	}
	if owner != "" && len(found) == 0 {
		err = a.findOwner(ctx, owner)
	}
	found, next := screen(found, q)
	return object{"total": total, "workers": found, "basis": c.basis, "nextPage": next}, err
}

func (a *api) findOwner(ctx context.Context, name string) error {
	for o, err := range a.cluster.Owners(ctx) {
		if err != nil || o.Owner.GetName() == name {
			return err
		}
	}
	return fmt.Errorf("%w: there is no owner %q", client.ErrNotFound, name)
}
