package kernel

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// doubts decide whether a job runs twice.
type doubts struct {
	Looks home.Looks
	// Again is set in the second run.
	Again *SecondRun
}

// A SecondRun is what a job in doubt keeps of its first.
type SecondRun struct {
	home.Doubt
	// Outputs is a digest of their names and contents, and of the record. Order has their times, which the result keeps.
	Outputs, Order []byte
	// Steps is how many it took.
	Steps uint64
}

// Conclude follows an exit with status 0. It returns nil and no error if the job's files are its result.
func (j *Job) Conclude() (*SecondRun, error) {
	if j.Files == nil {
		return nil, nil
	} else if err := j.fs.dropCopiedRecord(); err != nil {
		return nil, err
	}
	record, err := j.fs.describeFolder()
	if err != nil {
		return nil, err
	}
	links, err := j.fs.settleLinks()
	if record = append(record, links...); err != nil {
		return nil, err
	} else if err := j.fs.dropUnkept(); err != nil {
		return nil, err
	}
	doubt := j.Looks.Doubt(j.Home.Epoch())
	if doubt == nil && j.Again == nil || j.fs.experiment != "" { // an experiment is only compared with a job that has ended well
		return nil, cmp.Or(j.fs.leaveRecord(record), j.Files.LeaveReport(j.fs.Asked))
	}
	outputs, order, err := j.Files.DescribeOutputs()
	left := sha256.Sum256(append(outputs, record.Bytes()...))
	switch {
	case err != nil:
		return nil, err
	case j.Again == nil:
		return &SecondRun{Doubt: *doubt, Outputs: left[:], Order: order}, nil
	case doubt != nil || !bytes.Equal(left[:], j.Again.Outputs): // it can be in a new doubt only if it has taken another way
		return nil, j.HeedsTimes()
	}
	// It leaves no report, since it does not know what the first run has asked for.
	return nil, cmp.Or(j.Files.Reorder(j.Again.Order), j.fs.leaveRecord(record))
}

// HeedsTimes is the failure of a job whose second run has not ended as the first did.
func (j *Job) HeedsTimes() error {
	return failure("%s", j.Home.Explain(&j.Again.Doubt, "and its result depends on that"))
}
