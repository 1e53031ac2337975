package ledger

import "google.golang.org/protobuf/proto"

// Well below the replica's limit, so that one more command always fits.
const proposalBytes = 1 << 20

// Fitting returns how many of the messages make up one proposal.
func Fitting[M proto.Message](messages []M) (count int) {
	for size := 0; count < len(messages) && size < proposalBytes; count++ {
		size += proto.Size(messages[count])
	}
	return count
}
