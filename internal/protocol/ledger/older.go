package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// rulesFor returns those under which a build of twinstep runs a job.
func rulesFor(spec *pb.Spec, build format.Numbers) *ledgerpb.Rules {
	return &ledgerpb.Rules{Commitment: uint32(build.Commitment), Jail: jailFor(spec, build)}
}

func jailFor(spec *pb.Spec, build format.Numbers) uint32 {
	if !platform.NeedsJail(spec) {
		return 0
	}
	return uint32(build.Jail)
}

// signedJail returns the jail that a job's tasks named.
func signedJail(job *ledgerpb.Job) uint32 {
	if job.Rules.GetCommitment() < format.OwnJailSince {
		return 0
	}
	return job.Rules.Jail
}
