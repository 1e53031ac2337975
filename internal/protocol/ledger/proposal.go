package ledger

import (
	"google.golang.org/protobuf/proto"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Well below the replica's limit, so that one more command always fits.
const proposalBytes = 1 << 20

// Jobs that are staged take little time each, so more than [JobsPerEntry] of them can share an entry.
const proposalMessages = 2048

// Fitting returns how many of the messages make up one proposal.
func Fitting[M proto.Message](messages []M) (count int) {
	for size := 0; count < min(len(messages), proposalMessages) && size < proposalBytes; count++ {
		size += proto.Size(messages[count])
	}
	return count
}

// JobsPerEntry keeps the time for which one entry holds the ledger's lock to a few milliseconds.
const JobsPerEntry = 256

// InEntries divides commands that need not be applied together among one or more entries, in order.
func InEntries(commands []*ledgerpb.Command) (entries [][]*ledgerpb.Command) {
	var first, jobs int
	for i, c := range commands {
		touches := max(len(c.GetHoldDraws().GetJobs()), 1)
		if jobs += touches; jobs > JobsPerEntry && i > first {
			entries, first, jobs = append(entries, commands[first:i]), i, touches
		}
	}
	return append(entries, commands[first:])
}
