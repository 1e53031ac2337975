package ensemble

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outputs"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/saved"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// submit adds the program, and makes a batch of the members that are due.
func (e *execution) submit(ctx context.Context, c *client.Client) error {
	members := slices.DeleteFunc(e.unassigned(), func(m Member) bool { return !e.due[m.Name] })
	clear(e.due)
	defer terminal.Waiting("submitting " + terminal.Count(len(members), "job"))()
	alarms, err := e.countAlarms(ctx, c)
	if err != nil {
		return err
	}
	usable, err := e.checkOrigins(ctx, c, false)
	if err != nil {
		return err
	}
	const suffixBytes = 6
	name := e.batchPrefix() + strings.ToLower(rand.Text()[:suffixBytes])

	// The name is written down first. A crash then leaves a name with no batch, and never a batch that nobody waits for.
	for _, m := range members {
		e.memo.Batches[m.Name] = name
		if _, isOurs := e.memo.Folders[m.Name]; !isOurs {
			e.memo.Folders[m.Name] = savedOutput{}
		}
	}
	e.memo.Batch, e.announced[name] = name, true
	if err := e.remember(); err != nil {
		return err
	}
	// The program has the batch's name, since one name can have only so many versions.
	limits, build, tree := e.Limits, *e.Limits.Captured, *e.Limits.Captured.Home
	limits.Captured, build.Home, tree.Variables = &build, &tree, e.sharedVariables()
	added, err := limits.Add(ctx, c, name, nil)
	if err != nil {
		return err
	}
	input, err := e.ReadInput()
	if err != nil {
		return err
	}
	// The trial's date counts too, since this machine's clock may be ahead of the cluster's.
	clockAfter := max(e.memo.LastSecond, uint32(tree.Began/int64(time.Second)))
	carried := e.cells.Carrier(members[0].patterns, e.after.dir != "" || len(members) < len(e.members))
	send := func(l *linker) (*pb.Batch, error) {
		var jobs []client.Job
		for _, m := range members {
			files, builtOn := l.inputsOf(m, len(members))
			if e.Given("input") {
				input = []byte(m.Input)
			} else if e.ownInputs {
				input, _ = e.ReadInputFile(m.InputFile) // it has been read before
			}
			jobs = append(jobs, client.Job{
				Name: m.Name, Program: fmt.Sprintf("%s@%x", name, added.Digest), Steps: e.bound, RunTime: m.RunTime, Cells: carried(m.Name),
				Args: m.Args, Variables: m.Variables, Input: input, Files: files, BuiltOn: builtOn, AlarmsLeftOut: alarms,
			})
		}
		options, _ := e.options() // they have been checked
		options.ClockAfter = clockAfter
		return c.Submit(ctx, name, jobs, options)
	}
	l := e.newLinker(usable, false)
	b, err := send(l)
	if _, refused := errors.AsType[*client.JobError](err); refused && l.linked > 0 { // a job can name only so many outputs
		l = e.newLinker(usable, true)
		b, err = send(l)
	}
	// The submission has read the files later than the manifest did. Even one that has failed may have arrived.
	if changed := e.checkFiles(members); changed != nil {
		e.forget(name)
		c.Cancel(ctx, name)
		return cmp.Or(e.remember(), changed)
	} else if err != nil {
		return err
	}
	l.warn()
	terminal.Note("Submitted %s as %s.", terminal.Count(b.Jobs, "job"), b.Name)
	if e.app.HasToken() {
		terminal.Note("To watch one, run `twinstep logs %s %s --follow` in another terminal.", b.Name, show.ShellWord(members[0].Name))
	}
	return nil
}

// countAlarms returns, by BATCH/, how many alarms the inputs' batches have. It comes before checkOrigins, which then rules out each of those.
func (e *execution) countAlarms(ctx context.Context, c *client.Client) (map[string]uint32, error) {
	e.noteProgramOrigins()
	alarms := map[string]uint32{}
	for _, o := range slices.Concat(slices.Collect(maps.Values(e.origins))...) {
		if _, known := alarms[o.batch+"/"]; !known {
			b, err := c.Batch(ctx, o.batch)
			if err != nil && !errors.Is(err, client.ErrNotFound) {
				return nil, err
			}
			alarms[o.batch+"/"] = b.GetAlarms()
		}
	}
	return alarms, nil
}

// batchPrefix begins the name of each of the command's batches.
func (e *execution) batchPrefix() string {
	const nameBytes = 24
	name := strings.Trim(regexp.MustCompile(`[^A-Za-z0-9]+`).ReplaceAllString(filepath.Base(e.command[0]), "-"), "-")
	return "exec-" + name[:min(len(name), nameBytes)] + "-"
}

// checkFiles reads some members' files again, and fails unless they are as the manifest says.
func (e *execution) checkFiles(members []Member) error {
	clear(e.read)
	for _, m := range members {
		for _, flag := range m.Files {
			path := batchfile.ParseFile(flag).Path
			if now, err := e.givenAt(path); err != nil || now != e.memo.Manifest.Files[path] {
				return changedMeanwhile(path)
			}
		}
	}
	return nil
}

// forget makes the members of a batch due again.
func (e *execution) forget(batch string) {
	for _, name := range e.memo.membersOf(batch) {
		delete(e.memo.Batches, name)
		e.due[name] = true
	}
}

// settle returns once it has found, in one go, that every member which still has a batch has its output, here and
// in no doubt. The other members are taken out of their batches.
func (e *execution) settle(ctx context.Context, c *client.Client) error {
	// A further pass needs a new recall, or somebody who changes the outputs.
	const maxPasses = 20
	for range maxPasses {
		quiet := true
		for _, name := range e.memo.batches() {
			if e.local && !e.announced[name] {
				continue // it went with its cluster, and runLocally has checked its files
			}
			b, err := c.Batch(ctx, name)
			if errors.Is(err, client.ErrNotFound) && !e.announced[name] { // it was never submitted
				e.forget(name)
				continue
			}
			saved := false
			if err == nil {
				saved, err = e.isSaved(ctx, c, b)
			}
			if err == nil && !saved {
				quiet, err = false, e.collect(ctx, c, name, b)
			}
			if err != nil {
				return err
			}
		}
		if quiet {
			return nil
		}
	}
	return cli.Exit(fmt.Errorf("the outputs in %s keep being changed or recalled", e.dir), cli.ExitNotAccepted, "The same command carries on.")
}

// lastLook asks once more whether every output can be used, since the checks that follow settle can last as long as a member.
func (e *execution) lastLook(ctx context.Context, c *client.Client) error {
	for _, name := range e.memo.batches() {
		if e.local && !e.announced[name] {
			continue
		}
		if err := c.CheckUsable(ctx, name, e.memo.membersOf(name)...); errors.As(err, new(*client.IncompleteError)) {
			if err := e.settle(ctx, c); err != nil || len(e.unassigned()) == 0 {
				return err
			}
			return e.lastShortfall()
		} else if err != nil {
			return err
		}
	}
	return nil
}

// isSaved reports whether all the members of a batch have their outputs, here and in no doubt.
func (e *execution) isSaved(ctx context.Context, c *client.Client, b *pb.Batch) (bool, error) {
	done := terminal.Waiting("checking the saved outputs")
	defer done()
	name := labs.Short(b.Name)
	var results []*pb.JobResult
	for r, err := range c.Results(ctx, name) {
		if err != nil {
			return false, err
		} else if e.memo.Batches[r.Name] != name {
			continue
		}
		if results = append(results, r); usable.OfCopy(r) != usable.Yes || e.memo.Folders[r.Name].Batch != name || !e.hasNoted(r) {
			return false, nil
		}
	}
	if len(results) < len(e.memo.membersOf(name)) || !e.areIntact(results, e.downloads[name]) {
		return false, nil
	} else if e.shown[name] {
		return true, nil
	}
	done()
	return true, e.show(name, results)
}

func (e *execution) show(batch string, results []*pb.JobResult) error {
	e.shown[batch] = true
	warnIfAlike(results)
	return cmp.Or(show.Downloads(e.app.Out, show.These(results...), func() string { return e.dir }), e.app.Out.Flush())
}

// collect waits for a batch, and saves its outputs. It finds out what can be done for the members that have none.
func (e *execution) collect(ctx context.Context, c *client.Client, name string, b *pb.Batch) (err error) {
	parked, isEarlier := false, !e.announced[name]
	if isEarlier {
		e.announced[name] = true
		terminal.Note("Carrying on with the batch %s.", b.Name)
		if err := e.cancelReplaced(ctx, c, b); err != nil {
			return err
		}
		outlooks, _ := c.Outlooks(ctx)
		if parked = slices.Contains(outlooks.GetParked(), b.Name) && b.Paused == ""; parked {
			terminal.Note("The cluster has lost one of its files, so the jobs that have no output will be submitted again.")
		}
	}
	outputs.SitOutOutages(e.cobra, c)
	if err := e.noteSeconds(ctx, c, name, b); err != nil {
		return err
	}
	var results []*pb.JobResult
	var missing *client.IncompleteError
	for unsettled := true; unsettled; {
		results, missing, err = e.download(ctx, c, b, func(ctx context.Context) (err error) {
			if !parked {
				b, err = outputs.FollowToSave(ctx, c, b)
			}
			if err == nil && b.Accepted == 0 && !e.IsPostponed() { // it was cancelled, or every job has failed
				e.dropComparison(ctx)
			}
			return err
		})
		if err != nil {
			return err
		}
		unsettled = !parked && b.Paused == "" && missing.Lost > int(b.LostOutputs)
	}
	if err := e.show(name, results); err != nil {
		return err
	}
	orders, err := ordersOf(ctx, c, name)
	if err != nil {
		return err
	}
	// Nothing but a new job brings such an output back. A command makes that only once, in case the cluster goes on losing files.
	isGone := func(r *pb.JobResult) bool { return isEarlier && r.GetLost() && usable.OfCopy(r) == usable.Blocked }
	ended, curable, blocked := map[string]*pb.JobResult{}, map[string]bool{}, false
	for _, r := range results {
		if ended[r.Name], blocked = r, blocked || usable.OfCopy(r) == usable.Blocked && !isGone(r); !orders.stopped && e.isCurable(r.Result) {
			curable[r.Name] = true
		}
	}
	switch {
	case blocked && !parked:
		return cli.Exit(e.lack(b, missing), cli.ExitNotAccepted, fmt.Sprintf("`twinstep report %s` says what to do.", b.Name))
	case b.Paused != "" && len(curable) == 0:
		return outputs.Paused(b)
	case b.Paused != "" || parked: // it has paused itself, since its first jobs have all failed, and so would the rest
		if _, err := c.Cancel(ctx, name); err != nil {
			return err
		}
	}
	shortfall := e.explain(b, missing)
	for _, member := range e.memo.membersOf(name) {
		r := ended[member]
		if isSound(r) && e.memo.Folders[member].Batch == name && !(parked && r.Recalled) && !isGone(r) {
			continue
		}
		delete(e.memo.Batches, member)
		switch e.shortfall = shortfall; {
		case curable[member]:
			e.curable[member], e.dueIfCured[member] = true, true
		case orders.stopped || orders.cancelled[member]:
		case b.DroppedMs != 0 || isGone(r) || parked && (r == nil || isSound(r)):
			e.due[member] = true
		case r == nil:
			e.dueIfCured[member] = true
		}
	}
	return e.remember()
}

// noteSeconds keeps a later batch out of the seconds in which the jobs of this one begin.
func (e *execution) noteSeconds(ctx context.Context, c *client.Client, name string, b *pb.Batch) error {
	one, err := c.Job(ctx, name, e.memo.membersOf(name)[0])
	if err != nil {
		return err
	}
	e.memo.LastSecond = max(e.memo.LastSecond, one.GetJob().GetSpec().GetSubmitted()+b.Jobs)
	return nil
}

func (e *execution) explain(b *pb.Batch, missing *client.IncompleteError) error {
	hint := ""
	if missing.Failed > 0 && e.app.HasToken() {
		hint = outputs.AfterFailures(b.Name, missing.FirstFailed, missing.Failed, 0) + " "
	}
	if hint += "The same command runs the missing jobs again"; missing.Failed > 0 {
		hint += ", which helps one that failed only if you have changed the program or its files"
	}
	return cli.Exit(e.lack(b, missing), cli.ExitNotAccepted, hint+".")
}

func (e *execution) lack(b *pb.Batch, missing *client.IncompleteError) error {
	if missing.Error() == "" { // the batch was dropped, or somebody has changed an output
		return fmt.Errorf("%s lacks some outputs of %s, or they are in doubt", e.dir, b.Name)
	}
	return missing
}

// lastShortfall is that of the last batch which had one, unless other batches have since changed the count.
func (e *execution) lastShortfall() error {
	lacking := e.unassigned()
	if m, ok := errors.AsType[*client.IncompleteError](e.shortfall); !ok || m.Alarmed+m.Recalled+m.Blocked+m.Unrepeated+m.Lost > 0 || m.Unended+m.NotAccepted == len(lacking) {
		return e.shortfall
	}
	return cli.Exit(fmt.Errorf("%d of %d outputs are missing, such as that of %s", len(lacking), len(e.isMember), lacking[0].Name), cli.ExitNotAccepted,
		"The reasons are above. The same command runs the missing jobs again.")
}

// orders are what people have told a batch.
type orders struct {
	stopped   bool
	cancelled map[string]bool // jobs
}

func ordersOf(ctx context.Context, c *client.Client, batch string) (orders, error) {
	o, isPaused := orders{cancelled: map[string]bool{}}, false
	for entry, err := range c.History(ctx, batch) {
		if err != nil {
			return o, err
		}
		verb, rest, _ := strings.Cut(entry.Action, " ")
		switch job, isJob := strings.CutPrefix(rest, "job "); {
		case verb == "cancel" && isJob:
			o.cancelled[job] = true
		case verb == "cancel":
			o.stopped = true
		case verb == "pause" || verb == "resume":
			isPaused = verb == "pause"
		}
	}
	o.stopped = o.stopped || isPaused
	return o, nil
}

// download saves the outputs that a batch has for its members once wait has returned, and notes what is then in their folders.
func (e *execution) download(ctx context.Context, c *client.Client, b *pb.Batch, wait func(context.Context) error) (results []*pb.JobResult, missing *client.IncompleteError, err error) {
	name, missing := labs.Short(b.Name), new(client.IncompleteError)
	to := &client.Folder{Path: e.dir, Skip: func(r *pb.JobResult) bool { return e.memo.Batches[r.Name] != name || e.has(r) }}
	e.downloads[name] = to
	defer outputs.NoteMoved(to)
	done := func() {}
	defer func() { done() }()
	var record map[string]saved.Output // as it was before the download
	ready := func(ctx context.Context) (err error) {
		if err := wait(ctx); err != nil {
			return err
		}
		e.awaitComparison()
		if err := e.settleDoubts(ctx, c, name); err != nil {
			return err
		} else if err := cli.BeforeSaving(ctx, c); err != nil {
			return err
		}
		if record, err = saved.Read(e.dir); err != nil {
			return err
		}
		done()
		e.memo.Saving, done = true, terminal.Waiting("saving the outputs")
		return cmp.Or(e.remember(), e.retire(to))
	}
	outputs := c.DownloadTo(ctx, name, to, ready)
	if b.DroppedMs != 0 {
		if err := ready(ctx); err != nil {
			return nil, nil, cmp.Or(e.remember(), err)
		}
		outputs = c.Results(ctx, name)
	}
	var adopted []saved.Output // folders that the download has skipped, since an earlier batch gave the same
	for r, err := range outputs {
		if errors.As(err, &missing) {
			break
		} else if err != nil {
			return nil, nil, cmp.Or(e.remember(), err)
		} else if e.memo.Batches[r.Name] != name {
			continue
		}
		results = append(results, r)
		before := e.memo.Folders[r.Name]
		if err := e.noteSaved(b.Name, r, to, record[r.Name]); err != nil {
			return nil, nil, err
		} else if now := e.memo.Folders[r.Name]; now.Files != nil && now.Batch != before.Batch && maps.Equal(now.Files, before.Files) {
			adopted = append(adopted, saved.Output{Name: r.Name, Cluster: e.pin, Batch: b.Name, Files: now.Files, Cells: r.Cells})
		}
	}
	if err := saved.Add(e.dir, adopted...); err != nil {
		return nil, nil, err
	}
	return results, missing, e.remember()
}

// noteSaved records what a job's folder holds if that is its output, and otherwise moves it aside.
// The folder's record had said last of it, or nothing.
func (e *execution) noteSaved(batch string, r *pb.JobResult, in *client.Folder, last saved.Output) error {
	files := e.memo.Folders[r.Name].Files
	if checked := in.FilesOf(r.Name); checked != nil && isSound(r) {
		files = checked
	} else if !e.has(r) {
		var err error
		if files, err = digests.OfFolder(filepath.Join(e.dir, r.Name)); err != nil || !isSound(r) || files.Listing() != hex.EncodeToString(r.Result.Files.GetSha256()) {
			e.memo.Folders[r.Name] = savedOutput{}
			return in.MoveAside(r.Name)
		}
	}
	// It may be the same output, fetched again because a file of it had gone.
	if maps.Equal(files, e.memo.Folders[r.Name].Files) && (last.Name == "" || maps.Equal(files, last.Files)) {
		if err := in.BringBackAdded(r.Name, files); err != nil {
			return err
		}
	}
	e.noteReport(r)
	e.memo.Folders[r.Name] = savedOutput{Cluster: e.pin, Batch: labs.Short(batch), Files: files, Lab: new(labs.Of(batch))}
	return nil
}

// retire moves aside the members of earlier commands, which would pass for this one's. It leaves those that this one is given.
func (e *execution) retire(in *client.Folder) error {
	isInput := map[string]bool{}
	for path := range e.memo.Manifest.Files {
		isInput[e.nameInDir(resolved(path))] = true
	}
	for path, fact := range e.memo.Manifest.Paths {
		isInput[e.nameInDir(path)] = isInput[e.nameInDir(path)] || fact.SHA256 != ""
	}
	for _, name := range slices.Sorted(maps.Keys(e.memo.Folders)) {
		if e.isMember[name] || isInput[name] {
			continue
		}
		if err := in.MoveAside(name); err != nil {
			return err
		}
		delete(e.memo.Folders, name)
	}
	return nil
}
