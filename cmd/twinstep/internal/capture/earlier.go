package capture

import (
	"context"
	"os"
	"slices"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// IsJailOnly reports whether the lab has waived every comparison with a run outside the jail.
func (c *Check) IsJailOnly() bool { return c.jailOnly }

// RunAgainst is [Comparison.Run], which then also compares the jail's files with those that the same job wrote in an earlier jail.
// It returns the name of a file in which those differ by more than the clock and chance, or "".
func (q *Comparison) RunAgainst(ctx context.Context, earlier string) (differing string, err error) {
	defer func() { q.end(err) }()
	release, err := q.prepare()
	if err != nil {
		return "", err
	}
	defer release()
	q.announce()
	if err := q.runBoth(ctx); err != nil {
		return "", err
	} else if err := q.judge(ctx); err != nil {
		return "", err
	}
	compared := [2]string{q.folder(jailed), earlier}
	_, left, err := outside.Compare(compared, q.native.Home.Keep)
	if left = slices.DeleteFunc(left, q.isAllowed); err != nil || len(left) == 0 {
		return "", err
	}
	harmless := []outside.Experiment{{q.folder(bare), q.folder("again")}, {q.folder(jailed), q.folder(string(image.OtherClock))}}
	if _, err := os.Stat(harmless[0][1]); err != nil { // there has been no inquiry, which makes those two runs
		if err := q.measureToItsEnd(ctx); err != nil {
			return "", err
		} else if _, err := q.native.Run(ctx, harmless[0][1]); err != nil {
			return "", q.failedOutside(err)
		}
		harmless[1] = q.inOtherJail(ctx, image.OtherClock)
	} else if _, err := os.Stat(harmless[1][1]); err != nil { // it reads no clock
		harmless = harmless[:1]
	}
	if left, err = outside.Remaining(compared, left, harmless...); err != nil || len(left) == 0 {
		return "", err
	}
	return left[0].Name, nil
}
