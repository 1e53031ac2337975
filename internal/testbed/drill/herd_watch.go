package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/leader"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A herdWatch measures a [Herd]: its streams by the workers' word, and its nodes by their own.
type herdWatch struct {
	*rehearsal
	workers int
	hosts   []*local.Process

	events    []crowd.Event // each worker's are in order
	readBytes map[*local.Process]int

	attending        []int // each node's workers, when the fleet had settled
	killedAt, goneAt time.Time
	orphans          int // the workers of the node that was killed
}

func (w *herdWatch) crashes() (err error) {
	for _, host := range w.hosts {
		err = errors.Join(err, host.Crash())
	}
	return err
}

func (w *herdWatch) readEvents() error {
	if w.readBytes == nil {
		w.readBytes = map[*local.Process]int{}
	}
	for _, host := range w.hosts {
		text, err := host.Output()
		if err != nil {
			return err
		}
		for line := range bytes.Lines(text[w.readBytes[host]:]) {
			var e crowd.Event
			if err := json.Unmarshal(line, &e); err != nil {
				return err
			}
			w.events = append(w.events, e)
		}
		w.readBytes[host] = len(text)
	}
	return w.crashes()
}

// awaitSettled waits until every worker has a stream, and the nodes have stopped evening out their shares.
func (w *herdWatch) awaitSettled(ctx context.Context) error {
	const calm = 2 * time.Second
	return w.until(ctx, "workers to connect", func() (int, error) {
		before, left := len(w.events), w.workers
		err := errors.Join(sleep(ctx, calm), w.readEvents())
		for _, e := range w.events {
			left += map[string]int{crowd.Attended: -1, crowd.Dropped: 1}[e.What]
		}
		w.attending = nil
		for _, n := range w.client.Nodes(ctx) {
			w.attending = append(w.attending, int(n.Status.GetWorkers()))
		}
		if most := slices.Max(w.attending); left == 0 && leader.Surplus(most, w.workers/w.Nodes) > 0 {
			return most, err
		}
		return max(left, len(w.events)-before), err
	})
}

// spend says what the nodes used for one part of the drill.
func (w *herdWatch) spend(ctx context.Context, what string, part func() error) error {
	before, began := w.client.Nodes(ctx), time.Now()
	err := part()
	w.Say("%s: %.1f s.", what, time.Since(began).Seconds())
	for i, n := range w.client.Nodes(ctx) {
		was, is := before[i].Status, n.Status
		if was == nil || is == nil {
			w.Say("  Node %d did not answer.", n.Number)
			continue
		}
		role := "follows"
		if is.State == pb.NodeState_NODE_STATE_LEADER {
			role = "leads"
		}
		w.Say("  Node %d used %.1f s of processor time, and saw %d elections. It %s, with %d workers in %d MB.",
			n.Number, float64(is.CpuMs-was.CpuMs)/1000, is.Term-was.Term, role, is.Workers, is.MemoryBytes/1e6)
		w.Say("    Its longest holds of the ledger's lock, in seconds: %s", w.longestHolds(ctx, i))
	}
	return err
}

var longestHold = regexp.MustCompile(`(?m)^twinstep_ledger_lock_longest_seconds\{holder="(.*)"\} (.*)$`)

// longestHolds reads a node's metrics.
func (w *herdWatch) longestHolds(ctx context.Context, node int) string {
	token, _ := identity.ParseToken(w.Token) // the client has parsed it
	transport := &http.Transport{TLSClientConfig: identity.ClientTLS(token.Pin, nil), DisableKeepAlives: true}
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+token.Nodes[node]+"/metrics", nil)
	request.Header.Set("Authorization", "Bearer "+w.Token)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // what is cut off is not shown
	var holds []string
	for _, match := range longestHold.FindAllStringSubmatch(string(text), -1) {
		seconds, _ := strconv.ParseFloat(match[2], 64)
		holds = append(holds, fmt.Sprintf("%s %.3f", match[1], seconds))
	}
	return strings.Join(holds, ", ")
}

// kill ends the leader for good, and times the gap in results. The first answer after that may
// count results of the old leader, so the gap lasts until there are more.
func (w *herdWatch) kill(ctx context.Context, leader *local.Process, b *promise.Batch) error {
	w.killedAt, w.orphans = time.Now(), w.attending[slices.Index(w.cluster.Coordinators, leader)]
	leader.Kill()
	w.goneAt = time.Now()
	first := -1
	err := w.until(ctx, "results to come again", func() (int, error) {
		now, err := w.client.Batch(ctx, b.Name)
		if err != nil {
			return 0, err
		}
		if first < 0 {
			first = int(client.Ended(now))
		}
		return min(first+1, w.workers) - int(client.Ended(now)), nil
	})
	if err == nil {
		w.Say("The leader was killed with %d workers, when at most %d jobs had ended. The lab saw more results %.1f s later.", w.orphans, first, time.Since(w.killedAt).Seconds())
	}
	return err
}

// tellOfPause goes by the times in the ledger, which a slow answer to the lab does not change.
func (w *herdWatch) tellOfPause(results []promise.Result) {
	var afterMs []int64
	for _, r := range results {
		if !w.killedAt.IsZero() && r.EndedMs > w.goneAt.UnixMilli() {
			afterMs = append(afterMs, r.EndedMs-w.killedAt.UnixMilli())
		}
	}
	if len(afterMs) > 0 {
		w.Say("The new leader's first result is dated %.1f s after the kill.", float64(slices.Min(afterMs))/1000)
	}
}

func (w *herdWatch) runsByRound(bell crowd.Bell) (runs []int) {
	for _, e := range w.events {
		if e.What == crowd.Finished {
			round := max(int(e.At.Sub(bell.First).Round(bell.Period)/bell.Period), 0)
			runs = append(runs, make([]int, max(round+1-len(runs), 0))...)
			runs[round]++
		}
	}
	return runs
}

var addresses = regexp.MustCompile(`127\.[0-9.]+:[0-9]+`)

// checkStreams tells of the streams that ended in a span of time, and fails if there were more than the killed node had.
func (w *herdWatch) checkStreams(from, to time.Time) error {
	if err := w.readEvents(); err != nil {
		return err
	}
	ended, reasons := 0, map[string]int{}
	backAt := map[string]time.Time{} // of those that lost a stream, for the last time
	for _, e := range w.events {
		switch _, lost := backAt[e.Worker]; {
		case e.At.Before(from) || e.At.After(to):
		case e.What == crowd.Dropped:
			ended++
			reasons[addresses.ReplaceAllString(e.Why, "ADDRESS")]++
			backAt[e.Worker] = to
		case e.What == crowd.Attended && lost:
			backAt[e.Worker] = e.At
		}
	}
	w.Say("Streams: %d ended.", ended)
	for _, reason := range slices.Sorted(maps.Keys(reasons)) {
		w.Say("  %d: %s", reasons[reason], reason)
	}
	if times := slices.SortedFunc(maps.Values(backAt), time.Time.Compare); !w.killedAt.IsZero() && len(times) > 0 {
		after := func(percent int) float64 { return times[(len(times)*percent+99)/100-1].Sub(w.killedAt).Seconds() }
		w.Say("Of the %d workers that lost one, half had orders again %.1f s after the kill, 99%% after %.1f s, and all after %.1f s.", len(times), after(50), after(99), after(100))
	}
	if ended > w.orphans {
		return fmt.Errorf("%d streams to living nodes were dropped", ended-w.orphans)
	}
	return nil
}
