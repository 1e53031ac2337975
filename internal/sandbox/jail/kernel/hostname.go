package kernel

import (
	"bytes"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// hostNameMark is the scratch file of a job that has written its machine's made-up name. See [home.GuardsHostName].
const hostNameMark = "/hostname"

func (p *Process) hostName() string {
	switch named := p.fs.Home.NamedHost(); {
	case p.mm.image.Experiment == image.OtherMachine:
		return "other"
	case named != "":
		return named
	case p.fs.Again != nil && p.fs.Again.HasOtherHostName:
		return home.SecondHostName
	}
	return home.MadeUpHostName
}

// noteHostName is told of each write to a file.
func (fs *fileSystem) noteHostName(data []byte) error {
	isWatched := fs.Home.HostNaming == home.GuardsHostName || fs.experiment == image.Capturing
	if !isWatched || !bytes.Contains(data, []byte(home.MadeUpHostName)) || fs.Home.NamedHost() != "" || fs.wroteHostName() {
		return nil
	}
	return fs.Files.Create(hostNameMark)
}

func (fs *fileSystem) wroteHostName() bool {
	_, missing := fs.Files.Stat(hostNameMark)
	return missing == nil
}

// WroteHostName is for a trial's report.
func (j *Job) WroteHostName() bool { return j.fs.wroteHostName() }

const heedsHostName = "its result holds the name of its machine, which in a job is " + home.MadeUpHostName +
	": to send yours to the workers, give `--env HOSTNAME=$(hostname)`; if the name does no harm, give --may-differ and the file that has it"
