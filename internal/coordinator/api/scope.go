package api

import (
	"context"
	"errors"
	"iter"
	"slices"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file keeps each caller to what is its own. Another lab's batch gets the same
// answer as one that does not exist.

func labOf(ctx context.Context) labs.Lab { return auth.CallerOf(ctx).Lab() }

// readBatchIn returns the batch that a lab means by a name, or nil.
func readBatchIn(r ledger.Reader, lab labs.Lab, name string) *ledgerpb.Batch {
	if name = lab.FullName(name); lab.Reaches(name) {
		return ledger.ReadBatch(r, name)
	}
	return nil
}

// browseBatch runs f on a snapshot in which the caller has a batch of that name.
func browseBatch(ctx context.Context, l Ledger, name string, f func(ledger.Reader, *ledgerpb.Batch) error) error {
	return l.Browse(func(r ledger.Reader) error {
		b := readBatchIn(r, labOf(ctx), name)
		if b == nil || auth.CallerOf(ctx).Owner() != "" {
			return apierror.NotFound("there is no batch %q", name)
		}
		return f(r, b)
	})
}

// browseBatchOrAll is browseBatch, except that no name gives f no batch.
func browseBatchOrAll(ctx context.Context, l Ledger, name string, f func(ledger.Reader, *ledgerpb.Batch) error) error {
	if name == "" {
		return l.Browse(func(r ledger.Reader) error { return f(r, nil) })
	}
	return browseBatch(ctx, l, name, f)
}

// browseJob is browseBatch for one job of the batch.
func browseJob(ctx context.Context, l Ledger, batch, name string, f func(ledger.Reader, *ledgerpb.Batch, *ledgerpb.Job) error) error {
	return browseBatch(ctx, l, batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		job := ledger.ReadJobNamed(r, b, name)
		if job == nil {
			return apierror.NotFound("batch %q has no job %q", batch, name)
		}
		return f(r, b, job)
	})
}

// findBatch returns the caller's batch of that name.
func findBatch(ctx context.Context, l Ledger, name string) (found *ledgerpb.Batch, err error) {
	err = browseBatch(ctx, l, name, func(_ ledger.Reader, b *ledgerpb.Batch) error { found = b; return nil })
	return found, err
}

// newName returns the full name of a batch or a program that the caller is adding.
func newName(ctx context.Context, kind, name string) (string, error) {
	if err := identity.CheckFullName(kind, name); err != nil {
		return "", apierror.Invalid("%w", err)
	}
	lab := labOf(ctx)
	if name = lab.FullName(name); !lab.Reaches(name) {
		return "", connect.NewError(connect.CodePermissionDenied, errors.New("the token is for another lab"))
	}
	return name, nil
}

// keep yields the records that pass a test.
func keep[R any](records iter.Seq2[[]byte, R], wanted func(R) bool) iter.Seq2[[]byte, R] {
	return func(yield func([]byte, R) bool) {
		for at, record := range records {
			if wanted(record) && !yield(at, record) {
				return
			}
		}
	}
}

func visibleBatches(ctx context.Context, all iter.Seq2[[]byte, *ledgerpb.Batch]) iter.Seq2[[]byte, *ledgerpb.Batch] {
	return keep(all, func(b *ledgerpb.Batch) bool { return labOf(ctx).Reaches(b.Name) })
}

func visibleAlarms(ctx context.Context, all iter.Seq2[[]byte, *pb.Alarm]) iter.Seq2[[]byte, *pb.Alarm] {
	return keep(all, func(alarm *pb.Alarm) bool { return labOf(ctx).Reaches(alarm.Batch) })
}

// visibleVerdicts also keeps only those of the kinds, if there are any.
func visibleVerdicts(ctx context.Context, kinds []pb.VerdictKind, all iter.Seq2[[]byte, *pb.Verdict]) iter.Seq2[[]byte, *pb.Verdict] {
	return keep(all, func(v *pb.Verdict) bool {
		return seesVerdict(ctx, v) && (len(kinds) == 0 || slices.Contains(kinds, v.Ruling.GetKind()))
	})
}

func seesVerdict(ctx context.Context, v *pb.Verdict) bool {
	return labOf(ctx).Reaches(v.Batch) && seesOwner(ctx, v.Owner)
}

// seesOwner is false only for the holder of another owner's join token.
func seesOwner(ctx context.Context, owner string) bool {
	own := auth.CallerOf(ctx).Owner()
	return own == "" || own == owner
}
