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

// CheckEdits refuses a program with an edited file that the output of an earlier run would hide, unless a given file overrules both.
func CheckEdits(ctx context.Context, c *client.Client, program string, last client.Run, given []batchfile.File) error {
	names, err := editedSince(ctx, c, program, last)
	names = slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(given, func(f batchfile.File) bool {
			return f.Text != nil && path.Clean(f.Name) == name || f.Text == nil && overruledBy(f)(folder.Item{Kind: folder.File, Name: name})
		})
	})
	if len(names) > 0 {
		names, err = writtenBy(ctx, c, last, names)
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, client.ErrUnavailable) { // the jobs can run though that program or output is lost
		terminal.Note("Warning: %s could not be compared with the program of %s, so an output may hide a file that you have edited: %v.", program, last.Batch, err)
		return nil
	} else if err != nil || len(names) == 0 {
		return err
	}
	var flags []string
	for _, name := range names {
		flags = append(flags, "--file "+show.ShellWord(name+"="+name))
	}
	return cli.Exit(fmt.Errorf("--after: you have changed your %s since the program of %s was added, and %s has left one of its own", strings.Join(names, ", "), last.Batch, last.Name), cli.ExitBadInput,
		fmt.Sprintf("To use yours, add `%s`. To go on with each member's own, repeat `twinstep program add` with that, so that yours is no part of the program.", strings.Join(flags, " ")))
}

// editedSince returns the files of the folder that both a program and that of a run have, with other contents.
func editedSince(ctx context.Context, c *client.Client, program string, last client.Run) (names []string, err error) {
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
	return slices.DeleteFunc(slices.Sorted(maps.Keys(now)), func(name string) bool {
		was, is := then[name], now[name]
		return was == nil || was.Size == is.Size && ((was.Stored == nil) != (is.Stored == nil) || bytes.Equal(was.Data, is.Data) && bytes.Equal(was.Stored, is.Stored))
	}), err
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

// writtenBy returns those of some names that the output of a run has.
func writtenBy(ctx context.Context, c *client.Client, run client.Run, names []string) ([]string, error) {
	output := run.Result.Output
	if !content.IsBlob(output) { // a list of results leaves its bytes out
		var data bytes.Buffer
		if err := c.WriteOutput(ctx, &data, run.Batch, run.Name); err != nil && !errors.As(err, new(*client.IncompleteError)) {
			return nil, err
		}
		output = content.Of(data.Bytes())
	}
	disk, release, err := c.Blobs(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	var written []string
	for _, name := range names {
		if err := pack.CheckMount(disk, &pb.Mount{Name: name, From: name, Pack: output, Root: run.Result.Files.Root}); err == nil {
			written = append(written, name)
		} else if !errors.Is(err, folder.ErrNotExist) && !errors.Is(err, folder.ErrNotDir) {
			return nil, err
		}
	}
	return written, nil
}
