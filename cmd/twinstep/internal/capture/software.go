package capture

import (
	"fmt"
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
	return home.NewRoot(c.root, c.image != "", c.included)
}

// A single is the value of a flag that must not be repeated, since the first would be dropped.
type single string

func (s *single) String() string { return string(*s) }
func (s *single) Type() string   { return "string" }

func (s *single) Set(value string) error {
	if *s != "" && string(*s) != value {
		return fmt.Errorf("a job has only one, and %s is given too: send other software with --include, and name its commands by their paths", *s)
	}
	*s = single(value)
	return nil
}

func (c *Check) unnamedBesideImage() (reason, hint string) {
	unnamed := c.Recorder.UnnamedBesideImage(c.included)
	if len(unnamed) == 0 {
		return "", ""
	}
	return fmt.Sprintf("it reads these, which your machine has and the image lacks: %.2000s", strings.Join(unnamed, ", ")),
		fmt.Sprintf("Give `%s` if workers may read that, and all that is below it. With `--hide PATH` the command finds nothing at a path.", flagFor("--include", unnamed))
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
		c.Say("A job has that in the place of /, but for its folder, /tmp, your time zone and what --include names.")
	}
	if own := slices.DeleteFunc(slices.Clone(c.included), func(path string) bool { return !root.Supplies(hostpath.Names(path)[0]) }); len(own) > 0 {
		c.Say("These are included from the image, and not from your machine: %.1000s.", strings.Join(own, ", "))
	}
	if len(c.keptBack) > 0 {
		c.Say("These files in it look like keys or tokens, and stay here: %.1000s.", strings.Join(c.keptBack, ", "))
	}
}
