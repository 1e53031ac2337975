package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An Output is what an accepted job computed.
type Output struct {
	Job string
	// Data is the last state of a step function.
	Data []byte
	// Files are those that an executable wrote, by name.
	Files map[string][]byte
	// Recalled says that it, or an output that it was built on, is being checked again, and may yet prove wrong.
	Recalled bool
}

// Outputs yields the outputs of a batch's accepted jobs so far, each checked
// against its digest. It leaves out those that have an alarm. If one that it has yielded
// gets an alarm or a recall before it ends, it ends with an [*IncompleteError].
func (c *Client) Outputs(ctx context.Context, batch string) iter.Seq2[Output, error] {
	return c.SelectOutputs(ctx, batch, Selection{})
}

// A Selection changes what [Client.Outputs] yields.
type Selection struct {
	// AsTheyCome goes on until [Client.Wait] would return. If the batch is then not [Whole], it ends with an [*IncompleteError].
	AsTheyCome bool
	// WithAlarms adds the outputs that have been shown to be wrong. It does not go with AsTheyCome.
	WithAlarms bool
	// Failed yields, in place of outputs, the files that each executable which failed had written.
	Failed bool
}

func (s Selection) has(r *pb.JobResult) bool {
	switch answer := usable.Of(r); {
	case s.Failed:
		return answer == usable.NotAccepted && content.Failed(r.Result) && r.Result.Files != nil
	case s.AsTheyCome:
		return answer.HasOutput()
	default:
		return answer.IsSound() || s.WithAlarms && accepted(r)
	}
}

// SelectOutputs is [Client.Outputs] with a selection.
func (c *Client) SelectOutputs(ctx context.Context, batch string, s Selection) iter.Seq2[Output, error] {
	return func(yield func(Output, error) bool) {
		h := handing{c, batch, s, map[string]usable.Answer{}, yield}
		all := h.listed
		if s.AsTheyCome {
			all = h.asTheyCome
		}
		if err := all(ctx); err != nil && err != errEnough {
			yield(Output{}, err)
		}
	}
}

// A handing is one call of [Client.SelectOutputs].
type handing struct {
	*Client
	batch string
	Selection
	handed map[string]usable.Answer
	yield  func(Output, error) bool
}

var errEnough = errors.New("the caller wants no more")

// handNew yields the outputs that it has not yielded before.
func (h handing) handNew(ctx context.Context) error {
	for page, err := range h.resultPages(ctx, &pb.ListResultsRequest{Batch: h.batch, Outputs: true, AlarmedOutputs: h.WithAlarms}) {
		if err == nil {
			err = h.maySave(ctx)
		}
		if err != nil {
			return err
		}
		for _, r := range page {
			if accepted(r) && r.Alarm && h.Selection == (Selection{}) && h.Warned != nil {
				h.Warned("the output of " + r.Name + " has an alarm, and is left out (batch " + h.batch + ")")
			}
			if !h.has(r) || h.handed[r.Name] != 0 {
				continue
			}
			output := Output{Job: r.Name, Recalled: r.Recalled}
			if output.Data, err = h.Fetch(ctx, r.Result.Output); err == nil && r.Result.Files != nil {
				output.Files, err = filesIn(output.Data, r.Result.Files)
				output.Data = nil
			}
			if h.AsTheyCome && errors.Is(err, ErrLost) {
				continue // it is computed again
			} else if err != nil {
				return fmt.Errorf("the output of %s: %w", r.Name, err)
			} else if !h.yield(output, nil) {
				return errEnough
			} else if !r.Alarm {
				h.handed[r.Name] = usable.OfCopy(r)
			}
		}
	}
	return nil
}

func (h handing) listed(ctx context.Context) error {
	if err := h.handNew(ctx); err != nil {
		return err
	}
	return h.checkSince(ctx, h.batch, h.handed)
}

func (h handing) asTheyCome(ctx context.Context) error {
	// Each look lists all that has ended, so a large batch gets fewer of them.
	const leastRest, restPerJob = time.Second / 2, 200 * time.Microsecond
	var next time.Time
	for b, err := range h.Watch(ctx, h.batch) {
		if err == nil && (Settled(b) || b.Paused != "" || time.Now().After(next)) {
			if int(b.Accepted) > len(h.handed) {
				err = h.handNew(ctx)
			}
			if err == nil && !Settled(b) {
				err = h.checkNotParked(ctx, b.Name)
			}
			next = time.Now().Add(max(leastRest, time.Duration(b.Accepted)*restPerJob))
		}
		if err != nil {
			return err
		}
	}
	missing := new(IncompleteError)
	for job, err := range h.allJobs(ctx, h.batch) {
		if err != nil {
			return err
		}
		job.Lost = HasOutput(job) && h.handed[job.Name] == 0 || job.Lost
		missing.count(job, usable.Of(job))
	}
	return cmp.Or(h.maySave(ctx), missing.orNil())
}
