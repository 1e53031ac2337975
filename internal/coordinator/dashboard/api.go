package dashboard

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/printed"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A page would rather say that it is stale than hang.
const callTimeout = 4 * time.Second

// api is all that a link can reach. Each call answers one page's query, and none
// changes anything, whatever the token behind it could do.
type api struct {
	cluster *client.Client
	history History
	fleet   censusTaker
	reports reports
}

type object = map[string]any

// A History fails if a cluster's history does not extend the one that it remembers. Otherwise it remembers the new one.
type History func(context.Context, *client.Client) error

func (a *api) checkHistory(ctx context.Context) error {
	if a.history == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return a.history(ctx, a.cluster)
}

type query = func(context.Context, url.Values) (any, error)

// vouched is for an answer that shows results or alarms. The check comes after it, so that what is remembered covers it.
func (a *api) vouched(ask query) query {
	return func(ctx context.Context, q url.Values) (any, error) {
		reply, err := ask(ctx, q)
		if err != nil {
			return nil, err
		}
		return reply, a.checkHistory(context.WithoutCancel(ctx)) // a report may have used up its time
	}
}

func (a *api) handler() http.Handler {
	mux := http.NewServeMux()
	for name, call := range map[string]query{
		"batches": a.vouched(a.batches), "jobs": a.vouched(a.jobs), "job": a.vouched(a.job), "log": a.vouched(a.log),
		"alarms": a.vouched(a.alarms), "report": a.vouched(a.report),
		"timeline": a.timeline, "waits": a.waits, "slots": a.slots, "verdicts": a.verdicts, "parties": a.parties, "labs": a.labs, "owners": a.owners, "workers": a.workers,
		"nodes": a.nodes, "program": a.program, "pin": a.pin,
	} {
		mux.HandleFunc("/api/"+name, func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
			defer cancel()
			reply, err := call(ctx, r.URL.Query())
			if err != nil {
				refuse(w, err)
				return
			}
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(reply)
		})
	}
	mux.Handle("/api/evidence", file(a.evidence))
	mux.Handle("/api/output", file(a.output))
	mux.Handle("/api/receipt", file(a.receipt))
	return mux
}

func refuse(w http.ResponseWriter, err error) {
	text, status := err.Error(), http.StatusBadGateway
	switch {
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrInvalid):
		status = http.StatusNotFound
	case errors.Is(err, client.ErrDenied):
		status = http.StatusForbidden
	case errors.As(err, new(*client.RewrittenError)):
		text += ". If a backup was restored, run `twinstep checkpoint --accept` as the user who runs this dashboard, and audit again whatever had an alarm"
		status = http.StatusConflict
	case errors.Is(err, context.DeadlineExceeded):
		text = "no coordinator is answering"
	}
	http.Error(w, text, status)
}

// A record is a message of the cluster's API, in that API's own JSON.
type record struct{ proto.Message }

func (r record) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(r.Message)
}

// page and number take nonsense for the beginning, since they come from an address bar.
func page(q url.Values) []byte {
	at, _ := base64.StdEncoding.DecodeString(q.Get("page"))
	return at
}

func number(q url.Values, name string) int {
	n, _ := strconv.ParseInt(q.Get(name), 10, 32)
	return max(int(n), 0)
}

// viewersClock goes by the browser's minutes east of UTC, since this process may be in another zone.
func viewersClock(q url.Values) report.Clock {
	minutes, _ := strconv.ParseInt(q.Get("zone"), 10, 16)
	return func(ms int64) string {
		return time.UnixMilli(ms).In(time.FixedZone("", 60*int(minutes))).Format("2 Jan, 15:04")
	}
}

func (a *api) batches(ctx context.Context, q url.Values) (any, error) {
	found, err := a.cluster.FindBatches(ctx, &pb.FindBatchesRequest{Batch: q.Get("batch"), Page: page(q)})
	if err != nil {
		return nil, err
	}
	heard, err := a.cluster.Outlooks(ctx)
	batches := []object{}
	for _, b := range found.Batches {
		batches = append(batches, object{
			"batch": record{b.Batch}, "throughput": record{b.Throughput}, "outlook": record{heard.GetOutlooks()[b.Batch.Name]},
			"state": report.State(b.Batch), "reason": report.Holdup(b.Batch, heard, viewersClock(q)), "percent": report.Percent(b.Batch, heard.GetOutlooks()[b.Batch.Name]),
			"work": report.WorkLeft(b.Batch, heard), "open": record{heard.GetOpenJobs()[b.Batch.Name]},
		})
	}
	return object{"batches": batches, "nextPage": found.NextPage}, err
}

func (a *api) waits(ctx context.Context, _ url.Values) (any, error) {
	outlooks, err := a.cluster.Outlooks(ctx)
	return record{outlooks}, err
}

// timeline gives no answer rather than a late one. The node reads on, and has it for the next call.
func (a *api) timeline(ctx context.Context, q url.Values) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	t, err := a.cluster.Timeline(ctx, q.Get("batch"))
	if ctx.Err() != nil {
		return nil, nil
	}
	return record{t}, err
}

func (a *api) pin(context.Context, url.Values) (any, error) { return a.cluster.Pin().String(), nil }

// jobs gives no answer if it must wait for the same reading as timeline.
func (a *api) jobs(ctx context.Context, q url.Values) (any, error) {
	order := pb.JobOrder(pb.JobOrder_value[q.Get("sort")])
	if order != pb.JobOrder_JOB_ORDER_UNSPECIFIED {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, callTimeout/2)
		defer cancel()
	}
	found, err := a.cluster.FindJobs(ctx, &pb.FindJobsRequest{
		Batch: q.Get("batch"), Filter: pb.JobFilter(pb.JobFilter_value[q.Get("filter")]), Part: strings.TrimSpace(q.Get("find")), Order: order, Page: page(q),
	})
	if order != pb.JobOrder_JOB_ORDER_UNSPECIFIED && ctx.Err() != nil {
		return nil, nil
	}
	jobs := []object{}
	for i, job := range found.GetJobs() {
		jobs = append(jobs, object{"job": record{job}, "state": report.JobState(job, report.Use(job, found.Uses[i])), "timeMs": found.TimesMs[i]})
	}
	return object{"jobs": jobs, "nextPage": found.GetNextPage(), "ranked": timeline.RankedJobs}, err
}

func (a *api) job(ctx context.Context, q url.Values) (any, error) {
	story, err := a.cluster.Story(ctx, q.Get("batch"), q.Get("job"), uint32(number(q, "leg")))
	if err != nil {
		return nil, err
	}
	batch, err := a.cluster.Batch(ctx, q.Get("batch"))
	if err != nil {
		return nil, err
	}
	use, legs := report.Use(story.Job, story.Use), []record{}
	for _, leg := range story.EarlierLegs {
		legs = append(legs, record{leg})
	}
	notes, verdicts := map[uint64]string{}, []record{}
	for _, at := range story.Job.GetAttempts() {
		notes[at.Id] = report.AttemptNote(at)
	}
	for _, v := range story.Verdicts {
		verdicts = append(verdicts, record{v})
	}
	return object{
		"job": record{story.Job}, "workers": story.Workers, "verdicts": verdicts, "notes": notes, "earlierLegs": legs, "dropped": batch.DroppedMs != 0,
		"state": report.JobState(story.Job, use), "notYetUsable": report.NotYetUsable(use), "whyOpen": report.WhyOpen(story), "recall": report.RecallMeaning(story.Job),
	}, nil
}

func (a *api) log(ctx context.Context, q url.Values) (any, error) {
	log, err := a.cluster.Log(ctx, q.Get("batch"), q.Get("job"))
	if err != nil {
		return nil, err
	}
	shown := func(tail *pb.Tail) object {
		excess := max(0, len(tail.GetData())-printed.MaxBytes)
		return object{"text": client.Printable(tail.GetData()[excess:]), "cut": excess > 0 || tail.GetOffset() > 0}
	}
	return object{"origin": log.Origin, "verified": log.Verified, "stdout": shown(log.Stdout), "stderr": shown(log.Stderr)}, nil
}

// program returns the name of the program with a digest, or "" if it has none.
func (a *api) program(ctx context.Context, q url.Values) (any, error) {
	for p, err := range a.cluster.Programs(ctx) {
		if err != nil || base64.StdEncoding.EncodeToString(p.Digest) == q.Get("digest") {
			return p.GetName(), err
		}
	}
	return "", nil
}

func (a *api) verdicts(ctx context.Context, q url.Values) (any, error) {
	found, err := a.cluster.FindVerdicts(ctx, &pb.FindVerdictsRequest{
		Batch: q.Get("batch"), Worker: uint32(number(q, "worker")), Kinds: client.VerdictKinds(q.Get("kind")), Page: page(q),
	})
	return record{found}, err
}

func (a *api) alarms(ctx context.Context, q url.Values) (any, error) {
	found, err := a.cluster.FindAlarms(ctx, &pb.FindAlarmsRequest{Page: page(q)})
	return record{found}, err
}

func (a *api) nodes(ctx context.Context, _ url.Values) (any, error) {
	var nodes []object
	all := a.cluster.Nodes(ctx)
	answers := slices.ContainsFunc(all, func(n client.Node) bool { return n.Err == nil })
	for _, n := range all {
		if errors.Is(n.Err, client.ErrDenied) && !answers { // that is no outage
			return nil, n.Err
		}
		node := object{"number": n.Number, "address": n.Address}
		if n.Err != nil {
			node["error"] = n.Err.Error()
		} else {
			node["status"] = record{n.Status}
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

func (a *api) evidence(ctx context.Context, w io.Writer, q url.Values) error {
	verdict, _ := strconv.ParseUint(q.Get("verdict"), 10, 64)
	return a.cluster.WriteEvidence(ctx, w, verdict)
}

func (a *api) output(ctx context.Context, w io.Writer, q url.Values) error {
	if err := a.checkHistory(ctx); err != nil {
		return err
	}
	return a.cluster.WriteOutput(ctx, w, q.Get("batch"), q.Get("job"))
}

func (a *api) receipt(ctx context.Context, w io.Writer, q url.Values) error {
	r, err := a.cluster.Receipt(ctx, q.Get("batch"), q.Get("job"))
	if err == nil {
		err = a.checkHistory(ctx)
	}
	if err == nil {
		_, err = w.Write(r.Text)
	}
	return err
}

// A file is streamed, because it may hold a whole state and so be very large.
type file func(context.Context, io.Writer, url.Values) error

func (write file) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/octet-stream")
	body := &begunWriter{Writer: w}
	if err := write(r.Context(), body, r.URL.Query()); err != nil && body.begun {
		panic(http.ErrAbortHandler) // half a file must not pass for a whole one
	} else if err != nil {
		refuse(w, err)
	}
}

type begunWriter struct {
	io.Writer
	begun bool
}

func (w *begunWriter) Write(p []byte) (int, error) {
	w.begun = true
	return w.Writer.Write(p)
}
