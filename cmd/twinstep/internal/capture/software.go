package capture

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/oci"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/secret"
	"github.com/twinstep/twinstep/internal/storage/spool"
)

// findRoot reads --root.
func (c *capturing) findRoot() (home.Root, error) {
	var bound []string
	for _, path := range c.included {
		bound = append(bound, hostpath.Names(path)...)
	}
	root, err := home.NewRoot(c.root, bound)
	root.IsImage = root.IsImage || c.image != ""
	return root, err
}

// unpackImage makes --image the root, and returns those of its variables that may travel.
func (c *capturing) unpackImage() (variables []string, err error) {
	defer terminal.Waiting("unpacking " + c.image)()
	image, err := oci.Unpack(c.image)
	c.root = image.Dir
	for _, variable := range image.Variables {
		if name, _, hasValue := strings.Cut(variable, "="); secret.Variable(variable) != "" {
			c.secretsOfImage = append(c.secretsOfImage, name)
		} else if hasValue {
			variables = append(variables, variable)
		}
	}
	return variables, err
}

// variablesFor returns those that activate an environment, or that a container begins with.
func variablesFor(root home.Root, named []string) []string {
	if root.IsImage && slices.ContainsFunc(named, func(v string) bool { return strings.HasPrefix(v, "PATH=") }) {
		return nil
	} else if root.IsImage {
		return []string{"PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"}
	}
	name := "VIRTUAL_ENV"
	if _, err := os.Stat(filepath.Join(root.Dir, "conda-meta")); err == nil {
		name = "CONDA_PREFIX"
	}
	return []string{"PATH=" + root.Dir + "/bin:" + os.Getenv("PATH"), name + "=" + root.Dir}
}

// packSoftware makes the pack of all that travels and is not in the build. That copies nothing, but reads it all.
func (c *Check) packSoftware() (err error) {
	if dir := c.Recorder.Root.Dir; dir != "" {
		terminal.Note("Reading all of %s.", dir)
	}
	c.Limits.software, err = spool.InputOfSoftware(func(s spool.Software) (err error) {
		c.keptBack, err = c.Recorder.Store(s)
		return err
	})
	return err
}

// RootDigest changes with anything that a job can learn of the root. It is empty if there is none.
func (c *Check) RootDigest() (string, error) {
	if c.Recorder.Roots == nil && c.Recorder.Root.Dir != "" {
		if err := c.packSoftware(); err != nil {
			return "", Refused(err)
		}
	}
	return c.Recorder.RootDigest(), nil
}

// storedCodeMiB is the memory for code that is not in the build. A job may run programs of a root that its trial never did.
func (c *Check) storedCodeMiB() uint32 {
	const unseenBytes = 256 << 20
	size := c.Recorder.StoredCodeBytes("")
	if c.Recorder.Root.Dir != "" {
		size += min(unseenBytes, c.Limits.software.Content.Size)
	}
	return uint32((home.CodeCopies*size + 1<<20 - 1) >> 20)
}

func (c *Check) announceRoot() {
	root := c.Recorder.Root
	if root.Dir == "" {
		return
	}
	c.Say("They will also be sent all of %s (%s), once each.", root.Dir, humanize.IBytes(c.Limits.software.Content.Size))
	if root.IsImage {
		c.Say("A job has that in the place of /, but for its folder, /tmp and what --include names.")
	}
	if len(c.keptBack) > 0 {
		c.Say("These files in it look like keys or tokens, and stay here: %.1000s.", strings.Join(c.keptBack, ", "))
	}
}
