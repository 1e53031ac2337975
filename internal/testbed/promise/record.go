// Package promise checks from the outside that a cluster keeps its five promises.
//
// A [Witness] acts as a lab, and writes what it sent and what it got back in a [Record]. [Check] then reads only
// that record. It trusts nothing that the cluster can influence: it compares outputs with those of the model run by
// itself, and verdicts with the cheats' own logs of their lies.
package promise

import (
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
)

// A Record is everything that a lab sent and got back. It encodes as JSON.
type Record struct {
	Batches []*Batch `json:"batches"`
	// Confessions are by worker name. An honest worker has none.
	Confessions map[string][]cheat.Misdeed `json:"confessions"`
	// Colluders are owners that act together. A result that rests on them alone
	// may differ from a replay.
	Colluders []string `json:"colluders,omitempty"`
	// Checkpoints link every checkpoint of the receipt log that was seen to the next.
	Checkpoints []Link `json:"checkpoints"`
}

// A Link is two signed checkpoints, and the cluster's proof that the later one
// extends the earlier.
type Link struct {
	Earlier string `json:"earlier"`
	Later   string `json:"later"`
	Proof   []byte `json:"proof"`
}

// A Batch is one submission, and all that was seen of it.
type Batch struct {
	Name string `json:"name"`
	Jobs []Job  `json:"jobs"`
	// Confirmed is set if the cluster said that it had stored the batch. If not,
	// it may or may not exist.
	Confirmed bool `json:"confirmed"`
	// Dropped is set once the lab has given up the outputs. Its downloads are from before.
	Dropped bool `json:"dropped,omitempty"`

	// Looks are in order, and each began after the one before had ended. The
	// last was taken when the batch was over.
	Looks []Look `json:"looks"`
	// Downloads are the digests of the bytes that arrived, by job name.
	Downloads map[string]string `json:"downloads"`
	// Receipts are the digests of the outputs that receipts vouch for, for a sample of the jobs.
	Receipts map[string]string `json:"receipts"`
	// Proofs are what the evidence for each fault proved, by verdict id.
	Proofs map[uint64]Proof `json:"proofs"`
}

// A Job is a run of the ocean model, or of an executable.
type Job struct {
	Name  string `json:"name"`
	Input string `json:"input"`
	Steps uint64 `json:"steps"`
	// RunTime is what the lab declares, if anything.
	RunTime time.Duration `json:"run_time,omitempty"`

	Executable *Executable `json:"executable,omitempty"`
}

// An Executable is the rest of a job whose program the lab has added.
type Executable struct {
	Program string        `json:"program"`
	Args    []string      `json:"args"`
	Files   []client.File `json:"-"`
	// Bare is the [FolderDigest] of what it wrote when the lab ran it outside the jail.
	Bare string `json:"bare"`
}

// A Look is one reading of a batch's results and verdicts.
type Look struct {
	AtMs int64 `json:"at_ms"`
	// Absent is set if the cluster said that there is no such batch.
	Absent   bool      `json:"absent,omitempty"`
	Results  []Result  `json:"results"`
	Verdicts []Verdict `json:"verdicts"`
}

// A Result is a line of `twinstep results`.
type Result struct {
	Job       string `json:"job"`
	Outcome   string `json:"outcome"`
	Reason    string `json:"reason,omitempty"`
	SHA256    string `json:"sha256,omitempty"`
	Owners    string `json:"owners,omitempty"` // joined by commas
	StartedMs int64  `json:"started_ms"`
	EndedMs   int64  `json:"ended_ms"`
}

// A Verdict is a line of `twinstep verdicts`.
type Verdict struct {
	ID      uint64 `json:"id"`
	Job     string `json:"job"`
	Attempt uint64 `json:"attempt"`
	Worker  string `json:"worker"`
	Kind    string `json:"kind"`
	Step    uint64 `json:"step"`
	Rounds  uint32 `json:"rounds"`
}

// A Proof is what a verdict's evidence shows to someone with no cluster.
type Proof struct {
	Worker string `json:"worker"`
	Kind   string `json:"kind"`
	Step   uint64 `json:"step"`
	// Error says why it shows nothing.
	Error string `json:"error,omitempty"`
}

// Outcomes and kinds of verdict, as the command line spells them.
const (
	accepted  = "accepted"
	bothWrong = "both-wrong"

	wrongStep = "wrong-step"
	retake    = "retake"
	badProof  = "bad-proof"
	drift     = "drift"
)

// Last returns the latest look, which is empty if there was none.
func (b *Batch) Last() Look {
	if len(b.Looks) == 0 {
		return Look{}
	}
	return b.Looks[len(b.Looks)-1]
}
