package capture

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/secret"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// eachGiven visits the files that a job is given apart from the program, by their paths without links.
func (c *Check) eachGiven(visit func(path string, size uint64)) error {
	_, err := c.ReadInput()
	for _, flag := range c.Paths {
		err = cmp.Or(err, eachFile(batchfile.ParseFile(flag).Path, func(path string, size uint64) error {
			absolute, _ := hostpath.Abs(path)
			real, err := filepath.EvalSymlinks(absolute)
			if err == nil {
				visit(real, size)
			}
			return nil
		}))
	}
	return err
}

// eachFile follows links, as the packing of inputs does. It leaves pipes and devices for that to refuse.
func eachFile(path string, visit func(path string, size uint64) error) error {
	info, err := os.Stat(path)
	if err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return err
	}
	if info.IsDir() {
		inside, err := workspace.ReadInputs(path)
		for i := 0; i < len(inside) && err == nil; i++ {
			err = eachFile(hostpath.Join(path, inside[i].Name()), visit)
		}
		return err
	}
	return visit(path, uint64(info.Size()))
}

// CheckJob refuses a job that would carry a secret, or a file that the lab has hidden.
func (c *Check) CheckJob() error {
	input, err := c.ReadInput()
	var variables []string
	if c.Recorder != nil {
		variables = c.Recorder.Variables
	}
	err = cmp.Or(secret.RefuseWords(c.Arguments, variables, input), err)
	if c.InputFile != "" {
		err = cmp.Or(err, c.CheckNames("--input-file", c.InputFile))
	}
	for _, flag := range c.Paths {
		err = cmp.Or(err, eachFile(batchfile.ParseFile(flag).Path, func(path string, _ uint64) error {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			if err = secret.Refuse(RealPath(path), file); err != nil {
				err = fmt.Errorf("--file: %w", err)
			}
			return cmp.Or(c.CheckNames("--file", path), err)
		}))
	}
	if err != nil {
		return cli.BadInput(err)
	}
	return nil
}

// CheckNames refuses a file for any name that it has on the way to it, since a link is only another name.
func (c *capturing) CheckNames(flag, path string) error {
	if err := secret.RefusePath(path); err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	}
	for _, name := range hostpath.Names(path) {
		if c.Recorder != nil && c.Recorder.Hides(name) {
			return fmt.Errorf("%s would send %s, which --hide withholds: name the other files one by one", flag, name)
		}
	}
	return nil
}
