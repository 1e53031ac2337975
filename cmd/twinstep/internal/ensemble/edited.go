package ensemble

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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

// A sweep does not look at the lab's folder. The lab's edits are what differs, by digest, between last night's program and tonight's.
// Each job is told those, and holds them against the output that it goes on from. So no member is passed over, and no output need be fetched.

// A sweptJob is a line that `sweep --after` has written.
type sweptJob struct {
	*batchfile.Job
	// batch and name are those of the job that it goes on from.
	batch, name string
}

// StateEdits adds the input [folder.EditedName] to the jobs of `sweep --after`, if the lab has edited any file.
func StateEdits(ctx context.Context, c *client.Client, jobs []batchfile.Job) error {
	type night struct{ program, after string }
	var order []night
	members := map[night][]sweptJob{}
	for i, job := range jobs {
		at := slices.IndexFunc(job.Files, func(f batchfile.File) bool { return f.OutputOf != "" })
		if job.After == "" || at < 0 {
			continue
		}
		batch, name := path.Split(job.Files[at].OutputOf)
		n := night{job.Program, path.Clean(batch)}
		if members[n] == nil {
			order = append(order, n)
		}
		members[n] = append(members[n], sweptJob{&jobs[i], n.after, name})
	}
	for _, n := range order {
		edits, err := editsFor(ctx, c, members[n])
		if _, refused := errors.AsType[hidesEdits](err); refused || errors.Is(err, errNoRecord) || ctx.Err() != nil || errors.Is(err, client.ErrUnavailable) {
			return err
		} else if err != nil { // a program or an output is lost, and the jobs may run without it
			terminal.Note("Warning: %s could not be compared with the program of %s, so an output may hide a file that you have edited: %v.", n.program, n.after, err)
		}
		tell(members[n], edits)
	}
	return nil
}

func tell(jobs []sweptJob, edits folder.Record) {
	all := string(edits.Bytes())
	for _, job := range jobs {
		text := all
		if !job.takesAll() {
			text = string(job.amongTaken(edits).Bytes())
		}
		if text != "" {
			job.Files = append(job.Files, batchfile.File{Name: folder.EditedName, Text: &text})
		}
	}
}

// takesAll is false for a job of --take.
func (j sweptJob) takesAll() bool {
	return slices.ContainsFunc(j.Files, func(f batchfile.File) bool { return f.OutputOf != "" && f.From == "" })
}

// amongTaken returns the edits that concern a job of --take. The lab has asked for the files of the output, so an edit only undoes a removal.
func (j sweptJob) amongTaken(edits folder.Record) (among folder.Record) {
	for _, i := range edits {
		if slices.ContainsFunc(j.Files, func(f batchfile.File) bool {
			return f.OutputOf != "" && (path.Clean(f.Name) == "." || strings.HasPrefix(i.Name, path.Clean(f.Name)+"/"))
		}) {
			among = append(among, folder.Item{Kind: folder.Withdrawn, Name: i.Name})
		}
	}
	return among
}

// editsFor takes jobs with one program, that go on from one batch. It returns the edits that it has found even with an error.
func editsFor(ctx context.Context, c *client.Client, jobs []sweptJob) (edits folder.Record, err error) {
	first := jobs[0]
	version, err := c.Program(ctx, first.Program)
	if err != nil || version.GetBundle().GetDiskBytes() == 0 { // a step function has no files
		return nil, err
	}
	spec, err := EarlierJobs{Client: c}.specOf(ctx, first.batch, first.name)
	isSame := bytes.Equal(spec.GetProgram(), version.Digest)
	if err != nil || spec.GetBundle() == nil || isSame && !first.takesAll() {
		return nil, err
	}
	then, err := treeOf(ctx, c, content.OfProgram(spec))
	if then != nil && then.HasNoRecords && first.takesAll() {
		return nil, refuseUnrecorded(first.batch)
	} else if then == nil || isSame {
		return nil, err
	}
	now, err := treeOf(ctx, c, &pb.Content{Sha256: version.Digest, Size: version.Bundle.Size})
	if now == nil {
		return nil, err
	}
	if edits = now.EditsSince(then); !first.takesAll() {
		return edits, nil
	}
	logs, err := lookAhead(ctx, c, jobs, changedFiles(first, edits, then, now))
	return slices.DeleteFunc(edits, func(i folder.Item) bool {
		return slices.ContainsFunc(logs, func(e edit) bool { return e.name == i.Name })
	}), err
}

// treeOf returns nil for a step function, and for an executable that has had no trial.
func treeOf(ctx context.Context, c *client.Client, program *pb.Content) (*home.Tree, error) {
	file, err := c.Fetch(ctx, program)
	if err != nil {
		return nil, err
	}
	builds, err := bundle.Unpack(file)
	if err != nil {
		return nil, err
	}
	build, err := whole.Unpack(builds.Builds[bundle.Native])
	if err != nil {
		return nil, nil
	}
	return build.Home, nil
}

var errNoRecord = errors.New("which kept no record of removed files or of older nights")

// refuseUnrecorded is for outputs from before jail 11. Only the lab can say what else the folder is to have.
func refuseUnrecorded(night string) error {
	return cli.Exit(fmt.Errorf("--after: the jobs of %s are from an earlier release of twinstep, %w", night, errNoRecord), cli.ExitBadInput,
		"For this night, add `--take .` to lay all files of each output over your own, or a --take for each file. First copy into each member's saved folder what it needs of older nights, and move away any file of yours that the jobs have removed.")
}

// An edit is a file that has other contents than in last night's program.
type edit struct {
	name string
	// grown has the new contents, if they only add to the end of the old. An output whose file begins with them hides nothing.
	grown []byte
}

// changedFiles leaves out those that one of the job's own files overrules.
func changedFiles(job sweptJob, edits folder.Record, then, now *home.Tree) (changed []edit) {
	for _, i := range edits {
		if i.Kind != folder.File || slices.ContainsFunc(job.Files, func(f batchfile.File) bool {
			return f.Text != nil && path.Clean(f.Name) == i.Name || f.Path != "" && overruledBy(f)(i)
		}) {
			continue
		}
		e, was, is := edit{name: i.Name}, then.Entries[path.Join(then.Folder, i.Name)], now.Entries[path.Join(now.Folder, i.Name)]
		if was.Stored == nil && is.Stored == nil && bytes.HasPrefix(is.Data, was.Data) {
			e.grown = is.Data
		}
		changed = append(changed, e)
	}
	return changed
}

// lookAhead spares the lab a batch in which every job fails: it refuses an edit that the first member's output would hide.
// It returns the logs that have grown in that output as in the lab's folder, once it has found the same of all the others.
func lookAhead(ctx context.Context, c *client.Client, jobs []sweptJob, edits []edit) (logs []edit, _ error) {
	for i := 0; i < len(jobs) && len(edits) > 0; i++ {
		written, hidden, err := writtenBy(ctx, c, jobs[i], edits)
		if err != nil {
			return nil, err
		} else if len(hidden) > 0 {
			return nil, refuseEdits(jobs[i], hidden)
		} else if i == 0 {
			edits = written
		}
	}
	return edits, nil
}

type hidesEdits struct{ error }

func refuseEdits(last sweptJob, names []string) error {
	var flags []string
	for _, name := range names {
		flags = append(flags, "--file "+show.ShellWord(name+"="+name))
	}
	return cli.Exit(hidesEdits{fmt.Errorf("--after: you have changed your %s since the program of %s was added, and %s has left one of its own", strings.Join(names, ", "), last.batch, last.name)}, cli.ExitBadInput,
		fmt.Sprintf("To use yours, add `%s` to the sweep. To go on with each member's own, repeat `twinstep program add` with that, so that yours is no part of the program.", strings.Join(flags, " ")))
}

// writtenBy returns the edited files that the earlier output of a job has too, and the names of those whose edits it would hide.
func writtenBy(ctx context.Context, c *client.Client, job sweptJob, edits []edit) (written []edit, hidden []string, _ error) {
	last, err := c.Job(ctx, job.batch, job.name)
	result := last.GetJob().GetResult()
	if errors.Is(err, client.ErrNotFound) || err == nil && result.GetFiles() == nil { // the submission will say so
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	output := result.Output
	if !content.IsBlob(output) { // that answer leaves its bytes out
		var data bytes.Buffer
		if err := c.WriteOutput(ctx, &data, job.batch, job.name); err != nil && !errors.As(err, new(*client.IncompleteError)) {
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
		file, hasEdit := &pb.Mount{Name: e.name, From: e.name, Pack: output, Root: result.Files.Root}, false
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
