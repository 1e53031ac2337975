package capture

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A recipe is a version of a program without the contents of its files. No two trials give the same version, because each
// has its own time and measurements. With the recipe, a later trial of the same files can make that version again.
type recipe struct {
	client.Program
	// Found is a digest of all else that its trial found, and of the limits that were not measured.
	Found string `json:",omitempty"`
}

// recipeOf cuts a program in two. A build's file ends with the contents.
func recipeOf(p client.Program, tree *home.Tree) (r recipe, contents []byte) {
	build := p.Builds[bundle.Native]
	cut := len(build)
	for _, name := range tree.InBuild() {
		cut -= len(tree.Entries[name].Data)
	}
	p.Builds = map[string][]byte{bundle.Native: build[:cut]}
	return recipe{Program: p}, build[cut:]
}

func (r recipe) with(contents []byte, software *spool.Input) client.Program {
	r.Software = software
	r.Builds = map[string][]byte{bundle.Native: slices.Concat(r.Builds[bundle.Native], contents)}
	return r.Program
}

func recipePath(c *client.Client, version *pb.Program) string {
	return cli.StateFile(c.Pin(), fmt.Sprintf(".programs/%x", version.Digest))
}

func (r recipe) keep(c *client.Client, version *pb.Program) error {
	path := recipePath(c, version)
	if path == "" {
		return errors.New("you have no home")
	} else if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	text, _ := json.Marshal(r)
	return durable.Replace(path, text, 0o600)
}

func readRecipe(c *client.Client, version *pb.Program) (r recipe, kept bool) {
	text, err := os.ReadFile(recipePath(c, version))
	return r, err == nil && json.Unmarshal(text, &r) == nil
}

// orLatest returns the recipe of the latest version of a program, if its trial found the same. A script that is
// run again then submits the same jobs, and finds its batch. No job gets an old date from that, since its clock follows its submission.
func (r recipe) orLatest(ctx context.Context, c *client.Client, name string) (recipe, error) {
	lab, err := c.Lab(ctx)
	if err != nil {
		return r, err
	}
	for version, err := range c.Programs(ctx) { // the latest of each comes first
		if err != nil {
			return r, err
		} else if version.Name == labs.Lab(lab).FullName(name) {
			if latest, kept := readRecipe(c, version); kept && latest.Found == r.Found {
				return latest, nil
			}
			break
		}
	}
	return r, nil
}

// restoreVersions uploads those earlier versions of a program that the cluster has lost, and that had these contents.
func restoreVersions(ctx context.Context, c *client.Client, added *pb.Program, contents []byte, software *spool.Input) error {
	for version, err := range c.Programs(ctx) {
		if err != nil {
			return err
		} else if version.Name != added.Name || bytes.Equal(version.Digest, added.Digest) {
			continue
		}
		r, kept := readRecipe(c, version)
		if !kept {
			continue
		}
		if restored, err := c.RestoreProgram(ctx, version, func() client.Program { return r.with(contents, software) }); err != nil {
			return err
		} else if restored {
			terminal.Note("Uploaded the earlier version %s@%.6x again, which the cluster lacked.", version.Name, version.Digest)
		}
	}
	return nil
}
