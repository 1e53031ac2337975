package outage

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALongOutageIsLoggedAFewTimesAndEndsByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker Tracker
		var log bytes.Buffer
		ctx, stop := context.WithCancel(t.Context())
		go tracker.Run(ctx, slog.New(slog.NewTextHandler(&log, nil)))
		for began := time.Now(); time.Since(began) < 13*time.Minute; {
			_ = tracker.Watch(ctx, Storing, 0, func() error { return errors.New("refused") })
			time.Sleep(8 * time.Second)
			if !tracker.Any(Storing) || tracker.Any(Fetching([]byte("a"))) || tracker.Summary() != "cannot store large outputs: refused" {
				t.Fatalf("after %v: %q", time.Since(began), tracker.Summary())
			}
		}
		time.Sleep(lingers)
		stop()
		synctest.Wait()
		if !tracker.Idle() || strings.Count(log.String(), "refused") != 3 || strings.Count(log.String(), "is over") != 1 {
			t.Errorf("the log is:\n%s", &log)
		}
	})
}

func TestAnOperationThatHangsIsAnOutageUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker Tracker
		_ = tracker.Watch(t.Context(), Storing, 1<<30, func() error {
			if time.Sleep(time.Minute); tracker.Any(Storing) {
				t.Error("a minute is not long for a gigabyte")
			}
			if time.Sleep(time.Hour); !tracker.Any(Storing) {
				t.Error("an hour is")
			}
			return nil
		})
		if time.Sleep(lingers); tracker.Any(Storing) {
			t.Error("it is over")
		}
	})
}

func TestAWorkerThatHangsUpStartsNoOutage(t *testing.T) {
	var tracker Tracker
	ctx, hangUp := context.WithCancel(t.Context())
	_ = tracker.Watch(ctx, Storing, 0, func() error { hangUp(); return ctx.Err() })
	if !tracker.Idle() {
		t.Error(tracker.Summary())
	}
}
