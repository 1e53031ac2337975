package kernel

import (
	"bytes"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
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

// noteHostName is told of each write to a file. To search the outputs at the exit would make all their chunks part of the last step.
func (fs *fileSystem) noteHostName(name string, data []byte, offset uint64) error {
	isWatched := fs.Home.HostNaming == home.GuardsHostName || fs.experiment == image.Capturing
	if !isWatched || !bytes.Contains(data, []byte(home.MadeUpHostName)) && !fs.completesHostName(name, data, offset) || fs.hasHostNameMark() {
		return nil
	}
	return fs.Files.Create(hostNameMark)
}

// completesHostName reports whether a write begins with the end of that name, and the file has the rest just before it.
func (fs *fileSystem) completesHostName(name string, data []byte, offset uint64) bool {
	const whole = home.MadeUpHostName
	for n := range min(uint64(len(whole)), offset+1) {
		if n > 0 && bytes.HasPrefix(data, []byte(whole[n:])) {
			before := make([]byte, n)
			if fs.Files.ReadAt(name, before, offset-n); string(before) == whole[:n] { // the job's store keeps its own first error
				return true
			}
		}
	}
	return false
}

func (fs *fileSystem) hasHostNameMark() bool {
	_, missing := fs.Files.Stat(hostNameMark)
	return missing == nil
}

// WroteHostName reports whether the job has put the made-up name in a file, in a file's name or in a link, or else the same letters.
func (j *Job) WroteHostName() bool {
	all, _ := j.Files.AllOwn()
	hasName := func(o folder.Own) bool {
		isMade := !o.IsRemoved && !o.IsInherited && !path.IsAbs(o.Name) && o.Name != folder.RecordName
		return isMade && strings.Contains(o.Name+"/"+o.Target, home.MadeUpHostName)
	}
	return j.Home.NamedHost() == "" && (j.fs.hasHostNameMark() || slices.ContainsFunc(all, hasName))
}

const heedsHostName = "its result holds the name of its machine, which in a job is " + home.MadeUpHostName +
	": to send yours to the workers, give `--env HOSTNAME=$(hostname)`; if the name does no harm, give --may-differ and the file that has it"
