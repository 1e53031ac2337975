package capture

import (
	"context"
	"os"
	"slices"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
)

// onlyAVX2 keeps PyTorch, oneDNN and MKL from the instructions that the jail's processor lacks.
var onlyAVX2 = []string{"ATEN_CPU_CAPABILITY=avx2", "ONEDNN_MAX_CPU_ISA=AVX2", "MKL_ENABLE_INSTRUCTIONS=AVX2"}

// tryNarrowerProcessor is for a job that cannot run in the jail with this machine's processor: MKL then wants a library that
// the trial has not loaded. So the run outside is given the jail's. If that changes its results, the comparison begins again from that run.
func (q *Comparison) tryNarrowerProcessor(ctx context.Context, left []outside.Difference, harmless []outside.Experiment) (isCause bool, err error) {
	if slices.Contains(q.native.Env, onlyAVX2[1]) {
		return false, nil
	}
	narrow := *q
	narrow.dir, narrow.native.Env = q.folder("avx2"), slices.Concat(q.native.Env, onlyAVX2)
	if err := os.Mkdir(narrow.dir, 0o777); err != nil {
		return false, err
	} else if _, err := narrow.native.Run(ctx, narrow.folder(bare)); err != nil {
		return false, ctx.Err()
	} else if isCause, err := q.runMatters(narrow.folder(bare), left, harmless); !isCause || err != nil {
		return false, err
	}
	q.say("This machine's processor may be the cause, so the run outside is repeated with its libraries kept to AVX2.")
	if err := os.Rename(q.folder(jailed), narrow.folder(jailed)); err != nil {
		return true, err
	} else if err := narrow.judge(ctx); err != nil {
		return true, err
	}
	q.Agreed = narrow.Agreed
	q.say("This machine's processor gives it other results than the jail's. A chaotic model makes such a change grow.")
	return true, nil
}
