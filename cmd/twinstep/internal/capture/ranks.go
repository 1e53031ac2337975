package capture

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/sandbox/jail/mpi"
)

// This file has what is different for a command with ranks of MPI. See journal/mpi-library.md.

// jobsCores returns how many a job asks for.
func (l *programLimits) jobsCores() uint32 { return cmp.Or(l.cores, uint32(l.ranks), 1) }

func (c *Check) announceRanks() {
	if c.Recorder.ReplacedMPI {
		c.detail("Its MPI is replaced by twinstep's, which needs no network.")
	}
	if c.Seen.Ranks > 1 {
		c.Say("It has %d ranks, and a job asks for %s (--cores).", c.Seen.Ranks, terminal.Count(c.Limits.jobsCores(), "core"))
	}
	if !c.Seen.Exited && c.Limits.ranks == 0 && c.Limits.cores == 0 && slices.ContainsFunc(c.Recorder.Sent(), mpi.IsLauncher) {
		c.Say("Warning: its trial was stopped before it reached mpirun, so a job gets one core and %d MiB. For its ranks, give --cores and --memory-mib, or a longer --trial-time.", c.Limits.memoryMiB)
	}
	if c.Seen.Exited && int(c.Limits.cores) > max(c.Seen.Ranks, 1) {
		c.Say("Warning: its trial could not use --cores %d. Only ranks of MPI run side by side. Threads and other processes take turns.", c.Limits.cores)
	}
}

// remaining is [outside.Remaining], which also allows for the order in which ranks print.
func (q *Comparison) remaining(compared [2]string, differences []outside.Difference, harmless []outside.Experiment) ([]outside.Difference, error) {
	left, err := outside.Remaining(compared, differences, harmless...)
	if err != nil {
		return nil, err
	}
	return q.withoutOrderOfLines(compared, left, harmless...)
}

func (q *Comparison) withoutOrderOfLines(compared [2]string, differences []outside.Difference, harmless ...outside.Experiment) (left []outside.Difference, err error) {
	if !q.hasRanks {
		return differences, nil
	}
	var names []string
	for _, d := range differences {
		if isOrder, err := outside.IsOrderOfLines(compared, d, harmless...); err != nil {
			return nil, err
		} else if isOrder {
			names = append(names, d.Name)
		} else {
			left = append(left, d)
		}
	}
	if len(names) > 0 {
		q.say("Its ranks write their lines in another order in the jail, in: %.500s.", strings.Join(names, ", "))
	}
	return left, nil
}

// tryJailsOrder has the lab's own MPI combine the values of a reduction in the jail's order. If that changes the
// results, it may change every number, and to ignore those would hide any other cause. So the comparison begins again from that run.
func (q *Comparison) tryJailsOrder(ctx context.Context, left []outside.Difference, harmless []outside.Experiment) (isCause bool, err error) {
	ordered := *q
	ordered.dir, ordered.inJailsOrder = q.folder("jails-order"), true
	library := ordered.folder("order.so")
	if err := errors.Join(os.Mkdir(ordered.dir, 0o777), os.WriteFile(library, mpi.OrderLibrary(), 0o666)); err != nil {
		return false, err
	}
	ordered.native.Env = append(slices.Clip(q.native.Env), "LD_PRELOAD="+library+" "+os.Getenv("LD_PRELOAD"))
	if _, err := ordered.native.Run(ctx, ordered.folder(bare)); err != nil {
		q.say("Warning: to see what depends on the order in which its ranks add up, it was run outside in the jail's order, but failed: %v.", err)
		return false, ctx.Err()
	}
	if isCause, err := q.runMatters(ordered.folder(bare), left, harmless); !isCause || err != nil {
		return false, err
	}
	q.say("The order in which its ranks add up may be the cause, so the run outside is repeated with your MPI in the jail's order.")
	if err := os.Rename(q.folder(jailed), ordered.folder(jailed)); err != nil {
		return true, err
	} else if err := ordered.judge(ctx); err != nil {
		return true, err
	}
	q.say("Warning: your MPI adds up the values of ranks in another order than the jail's does. " +
		"This can change the last digits of what it computes, and a chaotic model makes such a change grow.")
	return true, nil
}

// runMatters reports whether a run outside with one thing changed has removed one of these differences, or has changed a file that chance does not.
func (q *Comparison) runMatters(ordered string, left []outside.Difference, harmless []outside.Experiment) (bool, error) {
	err := q.tidy(ordered)
	stillLeft, leftErr := q.differing(outside.Between(q.folder(jailed), ordered), harmless...)
	byOrder, orderErr := q.differing(outside.Between(q.folder(bare), ordered))
	byChance, chanceErr := q.differing(harmless[0])
	return slices.ContainsFunc(left, func(d outside.Difference) bool {
		return isAmong(d, byOrder) && !(isAmong(d, stillLeft) && isAmong(d, byChance))
	}), errors.Join(err, leftErr, orderErr, chanceErr)
}

// tidy follows a run outside.
func (q *Comparison) tidy(dir string) error {
	if !q.hasRanks {
		return nil
	}
	moved, changed, err := outside.Tidy([2]string{q.folder(jailed), dir})
	if moved > 0 && dir == q.folder(bare) {
		q.say("Its ranks number their directories in another order in the jail. So %s had to be found by name.", terminal.Count(moved, "file"))
	}
	if changed > 0 && dir == q.folder(bare) {
		q.say("The warnings that your MPI prints outside the jail are not compared.")
	}
	return err
}
