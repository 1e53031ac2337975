package kernel

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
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
	// Doubt is zero if only the machine's name is in doubt.
	home.Doubt
	HasOtherHostName bool
	// Outputs is a digest of their names and contents, and of the record. Order has the times of the files that are left out and then theirs, which the result keeps.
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
	wroteHostName := j.Home.HostNaming == home.GuardsHostName && j.WroteHostName()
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
	if doubt == nil && !wroteHostName && j.Again == nil || j.fs.experiment != "" { // an experiment is only compared with a job that has ended well
		return nil, cmp.Or(j.fs.leaveRecord(record), j.Files.LeaveReport(j.fs.Asked))
	}
	outputs, order, err := j.Files.DescribeOutputs()
	undated, times := withoutTimes(record)
	left := sha256.Sum256(append(outputs, undated.Bytes()...))
	switch {
	case err != nil:
		return nil, err
	case j.Again == nil:
		return &SecondRun{Doubt: *cmp.Or(doubt, new(home.Doubt)), HasOtherHostName: wroteHostName, Outputs: left[:], Order: append(times, order...)}, nil
	case doubt != nil || !bytes.Equal(left[:], j.Again.Outputs): // it can be in a new doubt only if it has taken another way
		return nil, j.SecondRunDiffers()
	}
	// It leaves no report, since it does not know what the first run has asked for.
	order = j.Again.Order // which may be hostile
	for at, i := range record {
		if isDated(i) {
			first, n := binary.Varint(order)
			record[at].Time, order = first, order[max(n, 0):]
		}
	}
	return nil, cmp.Or(j.Files.Reorder(order), j.fs.leaveRecord(record))
}

// withoutTimes takes out of a record the times that the job has given to files which it leaves out. They count no more than those of its outputs.
func withoutTimes(r folder.Record) (undated folder.Record, times []byte) {
	for _, i := range r {
		if isDated(i) {
			times, i.Time = binary.AppendVarint(times, i.Time), folder.NoTime
		}
		undated = append(undated, i)
	}
	return undated, times
}

func isDated(i folder.Item) bool { return i.Kind == folder.Dropped && i.Time != 0 }

// SecondRunDiffers is the failure of a job whose second run has not ended as the first did.
func (j *Job) SecondRunDiffers() error {
	switch {
	case !j.Again.HasOtherHostName:
		return failure("%s", j.Home.Explain(&j.Again.Doubt, "and its result depends on that"))
	case j.Again.Later == 0:
		return failure(heedsHostName)
	}
	return failure("either %s; or %s", j.Home.Explain(&j.Again.Doubt, "and its result depends on that"), heedsHostName)
}
