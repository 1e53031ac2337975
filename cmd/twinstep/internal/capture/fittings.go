package capture

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/internal/storage/durable"
)

// To fit the steps of a script that loads much code takes ten times as long as its run. So the last fittings are remembered.
//
// They hold no file, and no answer about one: every command runs its own trial, reads all that it sends, and has its own comparison.
// A fitting is used only for the same bytes under the same paths, so each meter is on an instruction that has been seen to run.
// It decides only how even the steps are. One from another member suits this one as well as it suits any later member of a batch.

// A fitting is what one trial has measured.
type fitting struct {
	// Read is the [Check.digestOfFiles] after the trial, and Sent that after --include.
	Read, Sent string
	Took       time.Duration
	Tried      whole.Trial
}

// fittings are those of one user, the latest first. With no path, none is remembered.
type fittings struct {
	path string
	all  []fitting
	// read is that of the last trial.
	read string
}

// RememberIn has fittings kept in a file. It must precede the trial, which is then told of the directories that it makes.
func (c *Check) RememberIn(path string) {
	if path == "" || c.Limits.Function != "" || os.MkdirAll(filepath.Dir(path), 0o700) != nil {
		return
	}
	c.fittings = fittings{path: path}
	file, _ := os.ReadFile(path)
	if sum, text, _ := bytes.Cut(file, []byte("\n")); string(sum) != fmt.Sprintf("%x", sha256.Sum256(text)) || json.Unmarshal(text, &c.fittings.all) != nil {
		c.fittings.all = nil
	}
}

// digestOfFiles covers the contents of all that travels, and which of it each executable loads.
func (c *Check) digestOfFiles() string {
	hash := sha256.New()
	fmt.Fprintln(hash, identity.Version(), format.Jail.Version, c.Recorder.Executable)
	json.NewEncoder(hash).Encode(c.Recorder.Programs)
	for _, path := range slices.Sorted(slices.Values(c.Recorder.Sent())) {
		fmt.Fprintf(hash, "%q %s\n", path, c.Recorder.Entries[path].Fact().SHA256)
	}
	return fmt.Sprintf("%x", hash.Sum(nil))
}

// hasSettledBefore reports whether an earlier trial has read just these files, with all its libraries in place.
func (c *Check) hasSettledBefore() bool {
	if len(c.fittings.all) == 0 || c.Limits.Captured != nil { // a later trial is for a job that has lacked something
		return false
	}
	read := c.digestOfFiles()
	return slices.ContainsFunc(c.fittings.all, func(f fitting) bool { return f.Read == read })
}

// mayShareFitting is false for a member that is long enough to suffer from uneven steps.
func (c *Check) mayShareFitting() bool {
	const longest = 10 * time.Second
	return c.fittings.path != "" && c.Seen.Exited && c.Seen.Took < longest && c.Seen.Ranks == 0
}

// recallFitting returns nil unless a member of about this length has been fitted with the same files.
func (c *Check) recallFitting() *whole.Trial {
	if !c.mayShareFitting() {
		return nil
	}
	const alike = 4 // a pass that finds the libraries is itself twice as slow
	sent := c.digestOfFiles()
	for _, f := range c.fittings.all {
		if f.Sent == sent && max(c.Seen.Took, f.Took) < alike*max(min(c.Seen.Took, f.Took), time.Second) {
			f.Tried.Exited = false // what it has observed is not all that this member may do
			return &f.Tried
		}
	}
	return nil
}

// keepFitting ignores a failure, which costs only time.
func (c *Check) keepFitting(tried *whole.Trial) {
	const most = 32
	if !c.mayShareFitting() || !c.isSlow() {
		return
	}
	all := slices.Insert(c.fittings.all, 0, fitting{c.fittings.read, c.digestOfFiles(), c.Seen.Took, *tried})
	c.fittings.all = all[:min(len(all), most)]
	text, _ := json.Marshal(c.fittings.all)
	durable.Replace(c.fittings.path, fmt.Appendf(nil, "%x\n%s", sha256.Sum256(text), text), 0o600)
}
