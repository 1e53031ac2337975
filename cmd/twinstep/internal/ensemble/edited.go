package ensemble

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A sweep does not look at the lab's folder, as athome.go does. It learns of an edit there from a new version of the program.

// An edit is a file that has other contents than in last night's program.
type edit struct {
	name string
	// grown has the new contents, if they only add to the end of the old. An output whose file begins with them hides nothing.
	grown []byte
}

// CheckEdits refuses a program with an edited file that the output of an earlier run would hide, unless a given file overrules both.
// To look into every output would take minutes, so it goes on past the first only for the edited files that this one has.
func CheckEdits(ctx context.Context, c *client.Client, program string, runs []client.Run, given []batchfile.File) error {
	if len(runs) == 0 {
		return nil
	}
	edits, err := editedSince(ctx, c, program, runs[0])
	if err != nil {
		return warnOfUncompared(ctx, program, runs[0], err)
	}
	edits = slices.DeleteFunc(edits, func(e edit) bool {
		return slices.ContainsFunc(given, func(f batchfile.File) bool {
			return f.Text != nil && path.Clean(f.Name) == e.name || f.Text == nil && overruledBy(f)(folder.Item{Kind: folder.File, Name: e.name})
		})
	})
	for i := 0; i < len(runs) && len(edits) > 0; i++ {
		written, hidden, err := writtenBy(ctx, c, runs[i], edits)
		if err != nil {
			if err := warnOfUncompared(ctx, program, runs[i], err); err != nil || i == 0 {
				return err
			}
		} else if len(hidden) > 0 {
			return refuseEdits(runs[i], hidden)
		} else if i == 0 {
			edits = written
		}
	}
	return nil
}

// warnOfUncompared returns the error unless it is about a lost program or output, without which the jobs can run.
func warnOfUncompared(ctx context.Context, program string, last client.Run, err error) error {
	if ctx.Err() != nil || errors.Is(err, client.ErrUnavailable) {
		return err
	}
	terminal.Note("Warning: %s could not be compared with the program of %s, so an output may hide a file that you have edited: %v.", program, last.Batch, err)
	return nil
}

func refuseEdits(last client.Run, names []string) error {
	var flags []string
	for _, name := range names {
		flags = append(flags, "--file "+show.ShellWord(name+"="+name))
	}
	return cli.Exit(fmt.Errorf("--after: you have changed your %s since the program of %s was added, and %s has left one of its own", strings.Join(names, ", "), last.Batch, last.Name), cli.ExitBadInput,
		fmt.Sprintf("To use yours, add `%s`. To go on with each member's own, repeat `twinstep program add` with that, so that yours is no part of the program.", strings.Join(flags, " ")))
}

// editedSince returns the files of the folder that both a program and that of a run have, with other contents.
func editedSince(ctx context.Context, c *client.Client, program string, last client.Run) (edits []edit, err error) {
	version, err := c.Program(ctx, program)
	if err != nil || version.GetBundle() == nil {
		return nil, err
	}
	spec, err := EarlierJobs{Client: c}.specOf(ctx, last.Batch, last.Name)
	if err != nil || spec.GetBundle() == nil || bytes.Equal(spec.Program, version.Digest) {
		return nil, err
	}
	then, err := filesOfFolder(ctx, c, content.OfProgram(spec))
	if err != nil || len(then) == 0 {
		return nil, err
	}
	now, err := filesOfFolder(ctx, c, &pb.Content{Sha256: version.Digest, Size: version.Bundle.Size})
	for _, name := range slices.Sorted(maps.Keys(now)) {
		switch was, is := then[name], now[name]; {
		case was == nil || was.Size == is.Size && ((was.Stored == nil) != (is.Stored == nil) || bytes.Equal(was.Data, is.Data) && bytes.Equal(was.Stored, is.Stored)):
		case was.Stored == nil && is.Stored == nil && bytes.HasPrefix(is.Data, was.Data):
			edits = append(edits, edit{name, is.Data})
		default:
			edits = append(edits, edit{name: name})
		}
	}
	return edits, err
}

// filesOfFolder returns those whose contents are part of a program, by their names in its folder.
func filesOfFolder(ctx context.Context, c *client.Client, program *pb.Content) (map[string]*home.Entry, error) {
	file, err := c.Fetch(ctx, program)
	if err != nil {
		return nil, err
	}
	builds, err := bundle.Unpack(file)
	if err != nil {
		return nil, err
	}
	build, err := whole.Unpack(builds.Builds[bundle.Native])
	if err != nil || build.Home == nil {
		return nil, nil // it is a step function, or has had no trial
	}
	files := map[string]*home.Entry{}
	for _, sent := range build.Home.Sent() {
		if name, isInside := strings.CutPrefix(sent, build.Home.Folder+"/"); isInside {
			files[name] = build.Home.Entries[sent]
		}
	}
	return files, nil
}

// writtenBy returns the edited files that the output of a run has too, and the names of those whose edits it would hide.
func writtenBy(ctx context.Context, c *client.Client, run client.Run, edits []edit) (written []edit, hidden []string, _ error) {
	output := run.Result.Output
	if !content.IsBlob(output) { // a list of results leaves its bytes out
		var data bytes.Buffer
		if err := c.WriteOutput(ctx, &data, run.Batch, run.Name); err != nil && !errors.As(err, new(*client.IncompleteError)) {
			return nil, nil, err
		}
		output = content.Of(data.Bytes())
	}
	disk, release, err := c.Blobs(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer release()
	for _, e := range edits {
		file, hasEdit := &pb.Mount{Name: e.name, From: e.name, Pack: output, Root: run.Result.Files.Root}, false
		err := pack.CheckMount(disk, file)
		if errors.Is(err, folder.ErrNotExist) || errors.Is(err, folder.ErrNotDir) {
			continue
		} else if err == nil && len(e.grown) > 0 {
			hasEdit, err = pack.BeginsWith(disk, file, e.grown)
		}
		if err != nil {
			return nil, nil, err
		} else if written = append(written, e); !hasEdit {
			hidden = append(hidden, e.name)
		}
	}
	return written, hidden, nil
}
