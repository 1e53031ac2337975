package kernel

import (
	"bytes"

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
	// Outputs is a digest of their names and contents, and Order is theirs in time, which the result keeps.
	Outputs, Order []byte
	// Steps is how many it took.
	Steps uint64
}

// Conclude follows an exit with status 0. It returns nil and no error if the job's files are its result.
func (j *Job) Conclude() (*SecondRun, error) {
	if j.Files != nil {
		if err := j.fs.settleLinks(); err != nil {
			return nil, err
		} else if err := j.fs.dropUnkept(); err != nil {
			return nil, err
		}
	}
	doubt := j.Looks.Doubt(j.Home.Epoch())
	if doubt == nil && j.Again == nil || j.fs.experiment != "" { // an experiment is only compared with a job that has ended well
		return nil, j.leaveReport()
	}
	outputs, order, err := j.Files.DescribeOutputs()
	switch {
	case err != nil:
		return nil, err
	case j.Again == nil:
		return &SecondRun{Doubt: *doubt, Outputs: outputs, Order: order}, nil
	case doubt != nil || !bytes.Equal(outputs, j.Again.Outputs): // it can be in a new doubt only if it has taken another way
		return nil, j.HeedsTimes()
	}
	return nil, j.Files.Reorder(j.Again.Order)
}

// leaveReport is left out after a second run, which does not know what the first has asked for.
func (j *Job) leaveReport() error {
	if j.Files == nil {
		return nil
	}
	return j.Files.LeaveReport(j.fs.Asked)
}

// HeedsTimes is the failure of a job whose second run has not ended as the first did.
func (j *Job) HeedsTimes() error {
	return failure("%s", j.Home.Explain(&j.Again.Doubt, "and its result depends on that"))
}
