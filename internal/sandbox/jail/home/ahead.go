package home

import (
	"bytes"
	"debug/elf"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
)

// A trial that is cut short in a long model never reaches the cdo that follows it. So each program that its scripts
// name is started by itself, with [Recorder.Ahead]. No real run may ever do that, so it gets only software: the lab's data stay at home.

// Ahead returns the recorder for a command that a script names. It adds to the same entries and
// programs, and to nothing else. It returns nil unless the command is installed software, or travels already.
func (r *Recorder) Ahead(command string) *Recorder {
	ahead, tree := *r, *r.Tree
	ahead.Tree, tree.recorder, ahead.isAhead, ahead.HasSettled = &tree, &ahead, true, nil
	ahead.OldOutputs, ahead.opened, ahead.hooked = map[string]bool{}, map[string]bool{}, map[string]Hook{}
	tree.Linker, tree.Script, tree.Withheld, tree.Refused, tree.Variables = "", "", nil, nil, slices.Clip(tree.Variables)
	if !strings.Contains(command, "/") {
		command = r.onJobsPath(command)
	}
	if command == "" || !r.mayStartAhead(command) || ahead.findCommand(command) != nil {
		return nil
	}
	return &ahead
}

// mayStartAhead keeps the lab's own binaries at home. One that is installed lies in a directory called bin, outside the folder.
func (r *Recorder) mayStartAhead(command string) bool {
	real, e, err := r.locate(r.fromFolder(command))
	return err == nil && (e.Sent || r.Root.Has(real) || strings.HasSuffix(path.Dir(command), "bin") && !Within(r.Folder, real))
}

// EndAhead follows the run of a recorder from [Recorder.Ahead].
func (r *Recorder) EndAhead(ahead *Recorder) {
	r.sentBytes, r.ReplacedMPI, r.BindsLazily = ahead.sentBytes, ahead.ReplacedMPI, ahead.BindsLazily
}

// isSoftware reports whether a file with this start, or a directory, may travel though no trial has asked for it.
func (r *Recorder) isSoftware(name string, start []byte) bool {
	const othersRead = 0o004
	info, err := os.Stat(r.HostPath(name))
	isInstalled := Package(name+"/") != "" || Within("/usr", name) && !Within("/usr/local", name) || Within("/etc", name)
	if prefix, ok := strings.CutSuffix(path.Dir(r.Executable), "/bin"); ok && !Within(prefix, r.Folder) && !slices.ContainsFunc(Homes(), func(dir string) bool { return Within(prefix, dir) }) {
		isInstalled = isInstalled || Within(prefix+"/share", name) || Within(prefix+"/ssl", name)
	}
	return bytes.HasPrefix(start, []byte(elf.ELFMAG)) || r.Root.Has(name) || isInstalled && err == nil && info.Mode()&othersRead != 0
}

// systemFiles are those in /etc that the C library reads.
var systemFiles = []string{"/etc/ld.so.cache", "/etc/nsswitch.conf", "/etc/locale.alias", "/etc/localtime", UsersFile, groupsFile}

// AnticipateTools records what programs such as tar and ls ask of the C library only once they have work to do.
func (r *Recorder) AnticipateTools() {
	for _, name := range systemFiles {
		r.Include(name) // one that cannot travel fails only a job that asks for it
	}
	const catalogues = "/usr/share/locale"
	if _, e, err := r.locate(catalogues); err == nil && e.Kind == Directory {
		r.List(catalogues)
	}
	for name, e := range maps.Clone(r.Entries) {
		if e.Kind == Directory && Within(catalogues, name) {
			r.List(name)
		}
	}
}
