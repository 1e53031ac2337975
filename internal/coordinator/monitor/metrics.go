package monitor

import (
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	"github.com/twinstep/twinstep/internal/storage/replica"
)

const scrapesAtOnce = 4

// NewLogWrites returns the only metric that is kept as things happen. All others
// are read from the ledger when Prometheus asks.
func NewLogWrites() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "twinstep_log_write_seconds", Help: "From proposing an entry on this node until it is applied or given up.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	})
}

// Metrics serves Prometheus. It needs no leader.
func (m *Monitor) Metrics(logWrites prometheus.Histogram) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(gauges{m}, logWrites, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: scrapesAtOnce})
}

// gauges reads a node for Prometheus. No label names a batch, a job, a worker or
// an owner, so the number of series is fixed.
type gauges struct{ *Monitor }

func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	s, status := series(out), g.Ledger.Status()
	s.gauge("nodes", "Nodes that the cluster should have.", float64(len(g.Config.Nodes)))
	s.gauge("node_ready", "1 if this node can serve, as /readyz says.", oneIf(g.unready(status) == ""))
	s.gauge("node_leader", "1 if this node leads.", oneIf(status.State == replica.Leader))
	s.gauge("node_term", "The latest term that this node knows. It rises with each election.", float64(status.Term))
	s.gauge("node_applied_index", "The last entry of the log that this node has applied.", float64(status.Applied))
	s.gauge("node_rebuilt", "1 if this node found its ledger damaged when it started, and began on an empty one.", oneIf(status.Rebuilt))
	s.gauge("node_outage", "1 while this node cannot store outputs, fetch an input or run a program. Its log says why.", oneIf(g.Outages.Summary() != ""))
	s.gauge("node_bucket_down", "1 if this node has a bucket, and its latest probe of that failed.", oneIf(g.Blobs.BucketDown()))
	s.gauge("node_time_seconds", "This node's clock, by which tokens and unused blobs expire.", float64(time.Now().Unix()))
	s.gauge("node_certificate_end_seconds", "When this node's certificate expires.", float64(g.CertificateEnds.Unix()))
	s.gauge("node_missing_blobs", "Blobs that this node has yet to fetch.", float64(g.Blobs.Missing()))
	s.gauge("node_workers", "Workers connected to this node.", float64(g.Fleet.Size()))
	if disk, err := vfs.Default.GetDiskUsage(g.DataDir); err == nil {
		s.gauge("node_disk_free_bytes", "Room left for the data directory.", float64(disk.AvailBytes))
		s.gauge("node_disk_size_bytes", "The size of the data directory's file system.", float64(disk.TotalBytes))
	}
	g.collectHolds(s)
	g.collectSlotTime(s)
	// Totals from a ledger that is behind would look like counters that were reset.
	if g.Ledger.Ready() {
		g.collectBatches(s)
		g.collectFleet(s)
		g.collectLeader(s)
	}
}

func (g gauges) collectHolds(s series) {
	total, longest, long := map[string]float64{}, map[string]float64{}, map[string]float64{}
	for holder, h := range g.Ledger.Holds() {
		name := holder.String()
		total[name], longest[name], long[name] = h.Total.Seconds(), h.Longest.Seconds(), float64(h.Long)
	}
	s.by("holder", prometheus.CounterValue, "ledger_lock_seconds_total", "How long the ledger's lock has been held. Readers can hold it together.", total)
	s.by("holder", prometheus.GaugeValue, "ledger_lock_longest_seconds", "Its longest hold since this node started.", longest)
	s.by("holder", prometheus.CounterValue, "ledger_lock_long_holds_total", "Its holds of "+replica.LongHold.String()+" or more.", long)
}

func (g gauges) collectSlotTime(s series) {
	totals := g.SlotSeconds()
	all, waits, trusted := totals.ByName()
	delete(all, "other_batches")
	s.by("use", prometheus.CounterValue, "node_slot_seconds_total", "What the slots of this node's workers have done, by their own word.", all)
	s.by("waiting_for", prometheus.CounterValue, "node_idle_slot_seconds_total", "What the idle ones have waited for.", waits)
	s.by("use", prometheus.CounterValue, "node_trusted_slot_seconds_total", "The time of trusted slots, which is in neither of those.", trusted)
}

func (g gauges) collectBatches(s series) {
	var accepted, bothWrong, unresolved, alarms, running, left, disputes, recalls, blocked, lost float64
	err := g.Ledger.Browse(func(r ledger.Reader) error {
		for _, b := range ledger.ReadBatches(r, nil) {
			accepted, bothWrong, unresolved = accepted+float64(b.Accepted), bothWrong+float64(b.BothWrong), unresolved+float64(b.Unresolved)
			alarms, disputes = alarms+float64(b.Alarms), disputes+float64(b.OpenDisputes)
			recalls += float64(b.OpenRecalls)
			running, left = running+oneIf(ledger.Starting(b)), left+float64(b.Jobs-b.Accepted-b.BothWrong-b.Unresolved)
		}
		for _, recall := range ledger.ReadPendingRecalls(r, 0) {
			blocked += oneIf(recall.Blocked && !recall.AwaitsStart)
		}
		lost = float64(len(ledger.ReadLost(r)))
		return nil
	})
	if err != nil {
		return // the node is stopping
	}
	s.by("outcome", prometheus.CounterValue, "jobs_ended_total", "Jobs that have their outcome.",
		map[string]float64{"accepted": accepted, "both-wrong": bothWrong, "unresolved": unresolved})
	s.gauge("jobs_left", "Jobs that have no outcome yet.", left)
	s.gauge("batches_running", "Batches that have jobs left.", running)
	s.gauge("disputes_open", "Disputes in play.", disputes)
	s.gauge("recalls_open", "Accepted results that are being checked again.", recalls)
	s.gauge("recalls_blocked", "Recalls that cannot be made at present, mostly for want of a third party.", blocked)
	s.gauge("blobs_lost", "Outputs, inputs and programs of which no node has a sound copy.", lost)
	s.gauge("alarms", "Accepted outputs that have been shown to be wrong.", alarms)
}

func (g gauges) collectFleet(s series) {
	verdicts := map[string]float64{"fault": 0, "drift": 0}
	standings := map[string]float64{roster.Active: 0, roster.Limited: 0, roster.Barred: 0}
	var shared float64
	g.Ledger.ViewInParts(func(l *ledger.Ledger, _ ledger.Reader, pause func()) {
		for owner := range l.Owners() {
			shared += float64(owner.SharedWrongRoots + owner.WrongResults)
		}
		var faults, drifts float64
		for _, w := range l.Workers() {
			pause()
			faults, drifts = faults+float64(w.Faults), drifts+float64(w.Drifts)
			if state := w.Standing().State; !w.Removed && (state != roster.Active || w.Owner != game.Referee) {
				standings[state]++
			}
		}
		verdicts["fault"], verdicts["drift"] = faults, drifts
	})
	s.by("kind", prometheus.CounterValue, "verdicts_total", "Verdicts. Only a fault is blame.", verdicts)
	s.gauge("shared_wrong_roots", "Wrong roots that an owner committed together with another, other than by drift.", shared)
	s.by("standing", prometheus.GaugeValue, "workers", "Enrolled workers, online or not.", standings)
}

// collectLeader adds what only the leader knows.
func (g gauges) collectLeader(s series) {
	present, heldUp, shortOfWeight, err := g.Leader.Census()
	if err != nil {
		return
	}
	slots, parties := 0.0, map[string]bool{}
	g.Ledger.ViewInParts(func(l *ledger.Ledger, _ ledger.Reader, pause func()) {
		for id, n := range present {
			pause()
			if w := l.Worker(id); w != nil && w.Owner != game.Referee && l.MayWork(w) {
				slots, parties[w.Party()] = slots+float64(n), true
			}
		}
	})
	s.gauge("slots_online", "Slots of the workers that are online and may work. From the leader only.", slots)
	s.gauge("parties_online", "Parties of those workers. A result needs two. From the leader only.", float64(len(parties)))
	s.gauge("trusted_owed_seconds", "How long one trusted slot would need for the replays and finishes that are owed. From the leader only.", g.Leader.TrustedHoursOwed()*time.Hour.Seconds())
	s.gauge("batches_held_up", "Batches for which status gives a reason. From the leader only.", float64(heldUp))
	s.gauge("batches_short_of_weight", "Batches that wait because too few parties are online for a draw. From the leader only.", float64(shortOfWeight))
}

type series chan<- prometheus.Metric

func (s series) gauge(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("twinstep_"+name, help, nil, nil), prometheus.GaugeValue, value)
}

func (s series) by(label string, kind prometheus.ValueType, name, help string, values map[string]float64) {
	desc := prometheus.NewDesc("twinstep_"+name, help, []string{label}, nil)
	for word, value := range values {
		s <- prometheus.MustNewConstMetric(desc, kind, value, word)
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
