package leader

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/protocol/view"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Timer returns how long a whole run of a job would take the referee.
type Timer func(context.Context, labs.Lab, *pb.Spec) (time.Duration, error)

// TimeBatches times a few jobs of each batch while this node leads, until ctx ends. Deadlines
// rest on that timing, because it is the only one that no worker has a say in.
func (l *Leadership) TimeBatches(ctx context.Context, timer Timer) {
	var timing sync.WaitGroup
	defer timing.Wait()
	var inHand sync.Map // the cancel function of each job
	for l.untimed.Wait(ctx, time.Second) {
		var jobs []*view.Job
		l.leading(func(s *schedule.Scheduler, _ ledger.Reader) { jobs = s.Untimed() })
		// A job may hang. Once its batch has been cancelled, it must not keep its place at the referee.
		for job, cancel := range inHand.Range {
			if !slices.Contains(jobs, job.(*view.Job)) {
				cancel.(context.CancelFunc)()
			}
		}
		for _, job := range jobs {
			if _, busy := inHand.Load(job); busy {
				continue
			}
			var lab labs.Lab
			l.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
				lab = labs.Of(ledger.ReadBatchByID(r, job.Batch).GetName())
			})
			ctx, cancel := context.WithCancel(ctx)
			inHand.Store(job, cancel)
			timing.Go(func() {
				defer cancel()
				defer inHand.Delete(job)
				run, err := timer(ctx, lab, job.Spec)
				if err == nil {
					l.leading(func(s *schedule.Scheduler, _ ledger.Reader) { s.Timed(job, max(run, l.cfg.RehearsedRun)) })
				} else if ctx.Err() == nil {
					l.log.Warn("cannot time a batch, so none of its runs can time out yet", "job", job.Name, "error", err)
					notify.Sleep(ctx, 5*time.Second)
				}
			})
		}
	}
}
