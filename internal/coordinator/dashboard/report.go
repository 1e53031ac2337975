package dashboard

import (
	"context"
	"maps"
	"net/url"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/report"
)

const (
	// A node reads every job for a report, so one is kept for this many times as long as it took.
	reportLifePerCost = 20
	reportTimeout     = time.Minute
)

// reports are the latest that a viewer has asked for, by query. The page puts into its
// query what would change the answer, so that a new alarm is never hidden by an old report.
type reports struct {
	mu   sync.Mutex
	kept map[string]keptReport
}

type keptReport struct {
	summary report.Summary
	until   time.Time
}

func (a *api) report(ctx context.Context, q url.Values) (any, error) {
	r := &a.reports
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.kept, func(_ string, k keptReport) bool { return time.Now().After(k.until) })
	if k, found := r.kept[q.Encode()]; found {
		return k.summary, nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
	defer cancel()
	began := time.Now()
	facts, err := a.cluster.Report(ctx, q.Get("batch"))
	if err != nil {
		return nil, err
	}
	if r.kept == nil {
		r.kept = map[string]keptReport{}
	}
	summary := report.Explain(facts)
	r.kept[q.Encode()] = keptReport{summary, time.Now().Add(min(reportLifePerCost*time.Since(began), reportTimeout))}
	return summary, nil
}
