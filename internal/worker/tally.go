package worker

import (
	"log/slog"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
)

// tallyPeriod is how often a worker tells its owner what it has done.
const tallyPeriod = time.Hour

// A tally is what a worker has done since it started. The worker's lock guards it.
type tally struct {
	runs, answers int
	computed      time.Duration // in finished runs, over all slots
}

func (t tally) log(log *slog.Logger, message string) {
	log.Info(message, "runs", t.runs, "computed", t.computed.Round(time.Second), "answers", t.answers)
}

func (w *worker) logTallies() {
	for notify.Sleep(w.ctx, tallyPeriod) {
		w.mu.Lock()
		t := w.tally
		w.mu.Unlock()
		t.log(w.cfg.Log, "work done so far")
	}
}
