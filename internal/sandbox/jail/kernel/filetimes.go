package kernel

import (
	"bytes"
	"cmp"
	"path"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A file has the time of its last change, and perhaps a later ctime (modes.go).
// The lab's files and a job's inputs have their own, and the program's clock begins
// after those. So a program that picks the newest file, or rebuilds a stale one, chooses as it would at home.

// timeOfChange moves the clock on a little, so that of two changes the second is always the later one.
func (k *Kernel) timeOfChange() int64 {
	if !k.HasOutputs { // they are there before the program starts
		return k.image.Clock.Date(image.Shift(k.memory) - k.FilesEarly)
	}
	return k.image.Clock.Date(image.PassTime(k.memory, uint64(time.Microsecond)) + image.Shift(k.memory) - k.FilesEarly)
}

// beginAfterInputs moves the date on, if the job was given a file that was made after the program's trial. It moves
// to the submission, which the jobs of a batch share. If each counted from its own newest file, two could begin in the same second.
func (k *Kernel) beginAfterInputs() error {
	newest, err := k.Files.NewestInput(k.Home.Epoch())
	if err != nil {
		return err
	}
	if trial := k.image.Clock.Date(0); newest > trial {
		k.setClocks((max(newest, int64(k.Submitted)*int64(time.Second))-trial)/int64(time.Second) + 1)
	}
	return nil
}

// touchParent is for a path that has been made or removed. Python lists a directory again only if its time has changed.
func (k *Kernel) touchParent(abs string) error {
	switch name, ok := k.folderName(path.Dir(abs)); {
	case name == ".":
		k.FolderTime = k.timeOfChange()
	case ok:
		return k.Files.SetTime(name, k.timeOfChange())
	}
	return nil
}

// timeOf gives a device, a pipe or a file of the system the time at which the job began.
func (k *Kernel) timeOf(f *openFile, byName bool) timespec {
	abs, name, mayBeOwn := k.pathOf(string(f.Name)), string(f.Name), f.Kind == regular
	if f.Kind == directory {
		name, mayBeOwn = k.folderName(name)
	}
	changed, isLabs := k.Home.Began, f.Kind == library || f.Kind == directory
	if e := k.Home.Entries[string(f.Name)]; e != nil {
		changed = e.Time
		k.Home.AskTime(string(f.Name))
	}
	if name == "." && k.FolderTime != 0 {
		changed = k.FolderTime
	} else if mayBeOwn {
		labs := changed
		if info, err := k.Files.Stat(name); err == nil {
			changed = k.timeOfOwn(name, info)
		}
		isLabs = isLabs && changed == labs // a directory of the job's may lie over the lab's, and have its time
	}
	if isLabs && k.Home.MayBeCompared(abs, byName) {
		k.Looks.Add(home.Look{Path: []byte(abs), Time: changed, Role: home.Labs})
	}
	t := time.Unix(0, changed)
	return timespec{uint64(t.Unix()), uint64(t.Nanosecond())}
}

// timeOfOwn is for what the job's folder holds.
func (k *Kernel) timeOfOwn(name string, info folder.Info) int64 {
	if !info.Given {
		return info.Time
	}
	l := home.Look{Path: []byte(k.pathOf(strings.TrimPrefix(name, folder.AsGiven))), Mount: info.Mount}
	if l.Time, l.Role = k.Home.TimeOf(string(l.Path), info); k.Again != nil {
		l.Time = k.Again.TimeOf(l)
	}
	k.Looks.Add(l)
	return l.Time
}

// keepTime is for a file that is about to be renamed. One that the job was given has a time that can depend on its name.
func (k *Kernel) keepTime(name string) error {
	info, err := k.Files.Stat(name)
	if err != nil || !info.Given {
		return err
	}
	return k.Files.SetTime(name, k.timeOfOwn(name, info))
}

// A SecondRun is what a job in doubt keeps of its first.
type SecondRun struct {
	home.Doubt
	// Outputs is a digest of their names and contents, and Order is theirs in time, which the result keeps.
	Outputs, Order []byte
	// Steps is how many it took.
	Steps uint64
	// OtherUser says that the first has read its user's name.
	OtherUser bool `json:",omitempty"`
}

// Conclude follows an exit with status 0. It returns nil and no error if the job's files are its result.
func (k *Kernel) Conclude() (*SecondRun, error) {
	doubt := k.Looks.Doubt(k.Home.Epoch())
	if doubt == nil && k.Again == nil && !k.ReadUser || k.image.Experiment != "" { // an experiment is only compared with a job that has ended well
		return nil, nil
	}
	outputs, order, err := k.Files.DescribeOutputs()
	switch {
	case err != nil:
		return nil, err
	case k.Again == nil:
		return &SecondRun{Doubt: *cmp.Or(doubt, new(home.Doubt)), Outputs: outputs, Order: order, OtherUser: k.ReadUser}, nil
	case doubt != nil || !bytes.Equal(outputs, k.Again.Outputs): // it can be in a new doubt only if it has taken another way
		return nil, k.HeedsTimes()
	}
	return nil, k.Files.Reorder(k.Again.Order)
}

// HeedsTimes is the failure of a job whose second run has not ended as the first did.
func (k *Kernel) HeedsTimes() error {
	const user = "the name of its user, which does not travel: give --env USER"
	times := k.Home.Explain(&k.Again.Doubt, "and its result depends on that")
	switch {
	case !k.Again.OtherUser:
		return failure("%s", times)
	case k.Again.Later == 0:
		return failure("its result depends on %s", user)
	}
	return failure("%s; or else it depends on %s", times, user)
}

// setTime answers utime, utimes and utimensat. Each has a time of access, which no file has here, before that of the change.
func (k *Kernel) setTime(call string, from, addr, timesAddr uint64, follow bool) error {
	const now, unchanged = 1<<30 - 1, 1<<30 - 2
	times, err := [2]timespec{1: {Nanoseconds: now}}, error(nil)
	switch {
	case timesAddr == 0:
	case call == "utime":
		err, times[1].Nanoseconds = k.get(timesAddr+8, &times[1].Seconds), 0
	case call == "utimes":
		err = k.get(timesAddr, &times)
		times[1].Nanoseconds *= uint64(time.Microsecond)
	default:
		err = k.get(timesAddr, &times)
	}
	if err != nil {
		return err
	}
	f, err := k.file(from) // with no path, this is how glibc does futimens
	if addr != 0 {
		f, err = k.lookUp(from, addr, follow)
	}
	if err != nil || times[1].Nanoseconds == unchanged || f.Kind != regular && f.Kind != directory && f.Kind != library {
		return err
	}
	abs := k.pathOf(string(f.Name))
	name, _ := k.folderName(abs)
	if f.Kind == regular {
		name = string(f.Name)
	} else if f.Kind == library && k.Home.Entries[abs].Kind == home.Link {
		return unanswered("%s of the link %.100q", call, abs)
	} else if err := k.mayChange(abs); err != nil {
		return err
	} else if err := k.takeOver(abs, edited); err != nil {
		return err
	}
	if times[1].Nanoseconds == now {
		return cmp.Or(k.Files.SetTime(name, k.timeOfChange()), k.touchStatus(name))
	}
	return cmp.Or(k.Files.SetTime(name, int64(times[1].Seconds*uint64(time.Second)+times[1].Nanoseconds)), k.touchStatus(name))
}
