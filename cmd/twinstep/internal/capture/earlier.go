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
	_, left, err := outside.Compare(compared)
	if left = slices.DeleteFunc(left, q.isAllowed); err != nil || len(left) == 0 {
		return "", err
	}
	// The inquiry has made these two runs, if the jail's files have differed from those outside at all. If not, nothing is harmless.
	var harmless []outside.Experiment
	for _, e := range []outside.Experiment{{q.folder(bare), q.folder("again")}, {q.folder(jailed), q.folder(string(image.OtherClock))}} {
		if _, err := os.Stat(e[1]); err == nil {
			harmless = append(harmless, e)
		}
	}
	if left, err = outside.Remaining(compared, left, harmless...); err != nil || len(left) == 0 {
		return "", err
	}
	return left[0].Name, nil
}
