package folder

import (
	"cmp"

	"github.com/twinstep/twinstep/internal/protocol/asked"
)

// A job's report of what it has asked for is left among its scratch files, so that its last state holds it.
const reportName = "/asked"

// MaxReportBytes bounds an encoded [asked.Report].
const MaxReportBytes = 4 * asked.MaxLength

// LeaveReport is for a job that has exited. If its disk has no room, it leaves none.
func (f *Folder) LeaveReport(r asked.Report) error {
	report := r.Bytes()
	if f.usedBytes+uint64(len(report)) > f.maxBytes || f.entries >= MaxEntries {
		return nil
	}
	return cmp.Or(f.Create(reportName), f.WriteAt(reportName, report, 0))
}

// Report returns the bytes of the report that the job has left, if any.
func (f *Folder) Report() ([]byte, error) {
	report := make([]byte, MaxReportBytes)
	n, err := f.ReadAt(reportName, report, 0)
	if _, refused := err.(Error); refused {
		return nil, nil
	}
	return report[:n:n], err
}
