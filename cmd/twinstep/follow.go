package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/release"
	"github.com/twinstep/twinstep/internal/network/retry"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/worker"
)

// installedVariable tells a binary that was fetched where the installed one is.
const installedVariable = "TWINSTEP_INSTALLED"

func parseFollowKey(text string) (note.Verifier, error) {
	if runtime.GOOS == "windows" {
		return nil, errors.New("a worker cannot replace itself on Windows")
	}
	key, err := note.NewVerifier(text)
	if err != nil {
		return nil, errors.New("it takes the public key that the operator got from `twinstep release key`")
	}
	return key, nil
}

// follow runs a worker, and replaces this process when the cluster needs another version.
//
// Only the installed binary fetches and checks a release. One that was fetched goes back to that when
// it is refused in its turn, so the worker also follows a cluster that has been rolled back.
func follow(ctx context.Context, config worker.Config, key note.Verifier) error {
	installed := os.Getenv(installedVariable)
	os.Unsetenv(installedVariable)
	self, err := os.Executable()
	if err != nil {
		return err
	}
	waiting, stop := untilItMustLeave(ctx, config)
	defer stop()
	var refusedAt time.Time
	for failures := range (retry.Backoff{First: 2 * time.Second, Max: 5 * time.Minute}).Tries(waiting) {
		refusal := worker.Run(ctx, config)
		if failures == 0 {
			refusedAt = time.Now()
		}
		if !errors.Is(refusal, format.ErrOtherVersion) || config.IdleExit > 0 && time.Since(refusedAt) > config.IdleExit {
			return refusal
		}
		if failures == 0 {
			defer worker.MarkWaiting(config.Dir)()
		}
		if installed != "" {
			if notify.Sleep(waiting, retry.Jitter(2*time.Second)) { // nodes of two versions could send it to and fro
				return become(installed, config, os.Environ())
			}
			break
		}
		path, err := worker.FetchRelease(waiting, config, release.Follower{Key: key, Installed: identity.Version(), InstalledRules: format.Rules.Version})
		if waiting.Err() != nil {
			break
		}
		if err == nil {
			config.Log.Info("following the cluster to its version", "binary", path)
			return become(path, config, append(os.Environ(), installedVariable+"="+self))
		}
		config.Log.Warn("the cluster has another version, and this worker cannot follow it yet; tell the operator", "error", err)
	}
	return nil
}

func untilItMustLeave(ctx context.Context, config worker.Config) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	var limit <-chan time.Time
	if !config.Deadline.IsZero() {
		limit = time.After(time.Until(config.Deadline))
	}
	go func() {
		defer cancel()
		select {
		case <-config.Drain:
		case <-limit:
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// become keeps the process id and the flags. It returns only if it fails.
func become(binary string, config worker.Config, environment []string) error {
	args := os.Args
	if !config.Deadline.IsZero() {
		args = append(args, fmt.Sprint("--time-limit=", max(time.Until(config.Deadline), time.Millisecond)))
	}
	return fmt.Errorf("cannot run %s (is its file system mounted noexec?): %w", binary, syscall.Exec(binary, args, environment))
}
