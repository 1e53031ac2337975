package bridge

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outputs"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var calls = map[string]func(session, context.Context) error{
	"check": func(session, context.Context) error { return nil },

	"submit": session.submit, "status": session.steer, "cancel": session.steer, "pause": session.steer, "resume": session.steer,
	"wait": session.wait, "cancel_job": session.cancelJob, "printed": session.printed, "timeline": session.timeline,
	"results": session.results, "outputs": session.outputs, "download": session.download, "receipt": session.receipt,
}

// describeBatch has the fields of Python's Batch.
func describeBatch(b *pb.Batch) object {
	return object{
		"name": b.Name, "jobs": b.Jobs, "accepted": b.Accepted, "both_wrong": b.BothWrong, "unresolved": b.Unresolved, "open_disputes": b.OpenDisputes,
		"alarms": b.Alarms, "open_recalls": b.OpenRecalls, "blocked_recalls": b.BlockedRecalls, "lost_outputs": b.LostOutputs,
		"paused": orNull(b.Paused), "done": client.Settled(b), "whole": client.Whole(b),
	}
}

func orNull[T comparable](value T) any {
	if value == *new(T) {
		return nil
	}
	return value
}

// vouch calls no batch whole on a history that the user has not accepted, and remembers each alarm that it shows.
func (s session) vouch(ctx context.Context, b *pb.Batch) error {
	fields := describeBatch(b)
	if client.Whole(b) || b.Alarms > 0 {
		if err := s.checkHistory(ctx); errors.As(err, new(*client.RewrittenError)) {
			s.warn("%s", describeError(err)["text"])
			fields["whole"], fields["rewritten"] = false, true
		} else if err != nil {
			return err
		}
	}
	return s.send(object{"batch": fields, "submitted_ms": b.SubmittedMs, "options": b.Options})
}

func (s session) submit(ctx context.Context) error {
	b, err := s.cluster.Submit(ctx, s.Batch, s.Jobs, s.Options)
	if err != nil {
		return err
	}
	return s.vouch(ctx, b)
}

func (s session) steer(ctx context.Context) error {
	c := s.cluster
	do := map[string]func(context.Context, string) (*pb.Batch, error){"status": c.Batch, "cancel": c.Cancel, "pause": c.Pause, "resume": c.Resume}[s.Call]
	if s.Priority != nil {
		do = func(ctx context.Context, name string) (*pb.Batch, error) { return c.ResumeAt(ctx, name, *s.Priority) }
	}
	b, err := do(ctx, s.Batch)
	if err != nil {
		return err
	}
	return s.vouch(ctx, b)
}

// wait sends the batch again and again.
func (s session) wait(ctx context.Context) error {
	b, err := s.cluster.Batch(ctx, s.Batch)
	if err != nil {
		return err
	}
	s.cluster.Timeout = max(s.cluster.Timeout, outputs.WaitTimeout)
	var heard *pb.ListWaitsResponse
	askedAt := time.Now()
	b, err = outputs.FollowWith(ctx, s.cluster, b, func(b *pb.Batch, ask func() *pb.ListWaitsResponse) {
		const askGap = 2 * time.Second
		if time.Since(askedAt) > askGap {
			heard, askedAt = ask(), time.Now()
		}
		s.send(object{"batch": describeBatch(b), "outlook": heard.GetOutlooks()[b.Name]})
		s.out.Flush()
	})
	switch {
	case slices.Contains(heard.GetParked(), b.GetName()):
		s.warn("%v", err)
	case err != nil:
		return err
	case b.Paused != "":
		s.warn("%s is paused: %s", s.Batch, b.Paused)
	}
	return s.checkHistory(ctx)
}

func (s session) cancelJob(ctx context.Context) error {
	job, err := s.cluster.CancelJob(ctx, s.Batch, s.Job)
	if err != nil {
		return err
	}
	return s.send(job.Cancelled)
}

func (s session) printed(ctx context.Context) error {
	p, err := s.cluster.Printed(ctx, s.Batch, s.Job)
	if err != nil || p == nil {
		return err
	}
	return cmp.Or(s.send(client.Printable(p.Stdout.GetData())), s.send(client.Printable(p.Stderr.GetData())))
}

// timeline sends what `twinstep timeline --json` prints.
func (s session) timeline(ctx context.Context) error {
	t, err := s.cluster.Timeline(ctx, s.Batch)
	if err != nil {
		return err
	}
	return s.send(show.TimelineJSON(t))
}

// results has the fields of Python's Result.
func (s session) results(ctx context.Context) error {
	var all []object
	for job, err := range s.cluster.Results(ctx, s.Batch) {
		if err != nil {
			return err
		}
		r := job.Result
		digest, size := content.OfResult(r)
		fields := object{
			"name": job.Name, "outcome": terminal.Word(r.Outcome, "OUTCOME_"), "reason": orNull(r.Reason), "sha256": nil, "size": nil,
			"owners": append([]string{}, r.Owners...), "alarm": job.Alarm, "ran_steps": orNull(r.Steps), "recalled": job.Recalled, "lost": job.Lost,
		}
		if all = append(all, fields); digest != nil {
			fields["sha256"], fields["size"] = hex.EncodeToString(digest), size
		}
	}
	err := s.checkHistory(ctx)
	for i := 0; i < len(all) && err == nil; i++ {
		err = s.send(all[i])
	}
	return err
}

func (s session) outputs(ctx context.Context) error {
	if s.Selection.AsTheyCome {
		if _, err := s.cluster.Batch(ctx, s.Batch); err != nil {
			return err
		}
		s.cluster.Timeout = max(s.cluster.Timeout, outputs.WaitTimeout)
	}
	s.cluster.Warned = func(warning string) { s.warn("%s", warning) }
	for o, err := range s.cluster.SelectOutputs(ctx, s.Batch, s.Selection) {
		if errors.As(err, new(*client.IncompleteError)) && !s.Selection.AsTheyCome {
			return s.warn("since they were handed over, %v (batch %s)", err, s.Batch)
		} else if err != nil {
			return err
		} else if o.Recalled {
			s.warn("the output of %s is recalled, and may yet prove wrong (batch %s)", o.Job, s.Batch)
		}
		names, sizes := slices.Sorted(maps.Keys(o.Files)), []int{len(o.Data)}
		for _, name := range names {
			sizes = append(sizes, len(o.Files[name]))
		}
		terminal.WriteJSON(s.out, object{"item": object{"job": o.Job, "has_files": o.Files != nil, "names": append([]string{}, names...)}, "sizes": sizes})
		s.out.Write(o.Data)
		for _, name := range names {
			s.out.Write(o.Files[name])
		}
		if err := s.out.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// download sends the paths that have an output, and what else there is to say. Python knows whether that is an error.
func (s session) download(ctx context.Context) error {
	s.Directory = hostpath.Clean(s.Directory)
	if err := outputs.TakeUpIncomplete(ctx, s.cluster, s.Batch, s.Directory); err != nil {
		return err
	}
	unlock, err := outputs.AwaitFolder(ctx, s.Directory)
	if err != nil {
		return err
	}
	defer unlock()
	var missing *client.IncompleteError
	folder, names := &client.Folder{Path: s.Directory}, []string{}
	for r, err := range s.cluster.DownloadTo(ctx, s.Batch, folder, func(context.Context) error { return nil }) {
		if err != nil && !errors.As(err, &missing) {
			return err
		} else if client.HasOutput(r) {
			names = append(names, r.Name)
		}
	}
	if folder.Stale > 0 {
		s.warn("older files with the names of jobs were moved into %s", folder.StaleDir)
	}
	if missing == nil {
		return s.send(object{"names": names})
	}
	names = slices.DeleteFunc(names, func(name string) bool { // it has got an alarm meanwhile
		_, err := os.Lstat(filepath.Join(s.Directory, name))
		return err != nil
	})
	return s.send(object{"names": names, "missing": missing.Error(), "recalled": missing.Recalled + missing.Blocked})
}

func (s session) receipt(ctx context.Context) error {
	r, err := s.cluster.Receipt(ctx, s.Batch, s.Job)
	if err == nil {
		err = s.checkHistory(ctx)
	}
	if err != nil {
		return err
	} else if len(r.Recalled) > 0 {
		s.warn("an output of %s is being checked again, and may yet prove wrong", s.Batch)
	}
	if err := r.Lack(); err != nil {
		s.warn("%v; wait for the batch, and fetch it again", err)
	}
	return s.send(string(r.Text))
}
