//go:build unix

package direct

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/testbed/local"
)

// startCache runs nginx with the configuration that sites are given, and returns its URL and a way to signal all of it.
func (r *rig) startCache(ca *identity.CA) (url string, signal func(syscall.Signal)) {
	if os.Getenv("TWINSTEP_THOROUGH") == "" {
		r.t.Skip("it needs nginx; set TWINSTEP_THOROUGH=1")
	}
	dir := must(os.MkdirTemp("", "cache")) // short enough for a socket, and open to nginx's user
	r.t.Cleanup(func() { os.RemoveAll(dir) })
	address := must(local.FreeAddresses(1))[0]
	conf := strings.NewReplacer(
		"coordinator.example.org:7400", strings.TrimPrefix(r.url, "https://"), "listen 7480", "listen "+address,
		"/var/lib/nginx", dir, "/run", dir, "/etc/nginx", dir,
	).Replace(string(must(os.ReadFile("../../../../deploy/nginx/cache.conf"))))
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		conf += kind + "_temp_path " + kind + ";\n"
	}
	conf = "daemon off; pid pid; worker_processes 2; events { worker_connections 768; } http {\n" + conf + "}"
	check(r.t, os.Chmod(dir, 0o755), os.WriteFile(dir+"/nginx.conf", []byte(conf), 0o644), os.WriteFile(dir+"/twinstep-ca.pem", ca.CertificatePEM(), 0o644))
	nginx := exec.Command("/usr/sbin/nginx", "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	nginx.Stderr, nginx.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	check(r.t, nginx.Start())
	signal = func(s syscall.Signal) { syscall.Kill(-nginx.Process.Pid, s) }
	r.t.Cleanup(func() { signal(syscall.SIGKILL); nginx.Wait() })
	url = "http://" + address
	for began := time.Now(); status(http.MethodHead, url+"/livez", nil, nil) != http.StatusOK; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			r.t.Fatal("nginx has not started")
		}
	}
	return url, signal
}

func withAndWithoutBucket(t *testing.T, test func(*testing.T, *rig)) {
	t.Run("with a bucket", func(t *testing.T) { test(t, newRig(t)) })
	t.Run("without", func(t *testing.T) { test(t, newRigWithoutBucket(t)) })
	t.Run("with one that only nodes reach", func(t *testing.T) {
		r := newRig(t)
		r.misbehave(func(w http.ResponseWriter, request *http.Request, store http.Handler) {
			if isSigned(request, request.Method) {
				panic(http.ErrAbortHandler)
			}
			store.ServeHTTP(w, request)
		})
		test(t, r)
	})
}

func TestFortyWorkersThatAskTogetherCauseOneFetch(t *testing.T) {
	withAndWithoutBucket(t, func(t *testing.T, r *rig) {
		cache, _ := r.startCache(r.ca)
		for _, s := range []sample{r.stored(twoParts), r.stored(transfer.LeastShortcutBytes)} {
			r.crossed.Store(0)
			r.readByOthers.Store(0)
			var workers errgroup.Group
			for i := range 40 {
				workers.Go(func() error { return r.caller(fmt.Sprint(i), cache).fetch(s) })
			}
			check(t, workers.Wait())
			fromNode, fromBucket := r.crossed.Load(), r.readByOthers.Load()
			if all := fromNode + fromBucket; all < s.size || all > s.size*101/100 || r.bucket != nil && r.intercept.Load() == nil && fromBucket != s.size {
				t.Errorf("for %d bytes, the node gave %d and the bucket %d", s.size, fromNode, fromBucket)
			}
		}
	})
}

func TestTheCacheGivesNothingToAStrangerOrAnotherLab(t *testing.T) {
	withAndWithoutBucket(t, func(t *testing.T, r *rig) {
		cache, _ := r.startCache(r.ca)
		cached, uncached, own := r.stored(small), r.stored(small), r.stored(small)
		worker := r.caller("worker", cache)
		check(t, worker.fetch(cached))
		ticket := r.caller("another lab's", cache).places(own).Ticket
		for name, try := range map[string][2]string{
			"a digest":                       {fmt.Sprintf("/cached/%x", cached.digest), ticket},
			"the node's own path":            {fmt.Sprintf("/blobs/%x", cached.digest), ticket},
			"a listing":                      {"/cached/", ticket},
			"a path with no ticket":          {worker.places(uncached).Cached, ""},
			"the ticket of another blob":     {worker.places(uncached).Cached, ticket},
			"a ticket with a changed digest": {worker.places(uncached).Cached, fmt.Sprintf("%x%s", uncached.digest, ticket[64:])},
			"a ticket that has expired":      {worker.places(uncached).Cached, r.ticket("worker", uncached.digest, time.Now().Unix()-1)},
		} {
			if got := status(http.MethodGet, cache+try[0], nil, http.Header{transfer.HeaderTicket: {try[1]}}); got != http.StatusForbidden && got != http.StatusNotFound {
				t.Errorf("%s gets %d", name, got)
			}
		}
		check(t, worker.fetch(uncached))
	})
}

func TestTheCacheBelievesNoNodeOfAnotherCluster(t *testing.T) {
	r := newRigWithoutBucket(t)
	cache, _ := r.startCache(must(identity.NewCA()))
	p := r.caller("worker", cache).places(r.stored(small))
	if got := status(http.MethodGet, cache+p.Cached, nil, http.Header{transfer.HeaderTicket: {p.Ticket}}); got != http.StatusBadGateway {
		t.Errorf("it answered %d", got)
	}
}

func TestAWorkerDoesWithoutACacheThatIsWrongOrFrozenOrDead(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	cache, signal := r.startCache(r.ca)
	s := r.stored(twoParts)
	r.misbehave(func(w http.ResponseWriter, request *http.Request, store http.Handler) {
		if isSigned(request, http.MethodGet) {
			w = spoiled{w}
		}
		store.ServeHTTP(w, request)
	})
	p := r.caller("worker", cache).places(s)
	if status(http.MethodGet, cache+p.Cached, nil, http.Header{transfer.HeaderTicket: {p.Ticket}}) != http.StatusOK {
		t.Fatal("the cache was not filled")
	}
	r.intercept.Store(nil)
	for _, fault := range []syscall.Signal{0, syscall.SIGSTOP, syscall.SIGKILL} {
		signal(fault)
		if check(t, r.caller("worker", cache).fetch(s)); r.crossed.Load() > 0 {
			t.Errorf("after signal %d it went to the node, and not to the bucket", fault)
		}
	}
}

// The lock of a process that has died is one that nobody will release. Here it is that of a fetch which is kept from ending.
func TestASliceThatStaysLockedIsFetchedAgainByTheCache(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	cache, _ := r.startCache(r.ca)
	s, locked := r.stored(transfer.LeastShortcutBytes), make(chan struct{})
	r.misbehave(func(w http.ResponseWriter, request *http.Request, store http.Handler) {
		if !isSigned(request, http.MethodGet) {
			store.ServeHTTP(w, request)
			return
		}
		r.intercept.Store(nil)
		close(locked)
		w.Header().Set("Content-Range", fmt.Sprintf("bytes 0-%d/%d", s.size-1, s.size))
		w.WriteHeader(http.StatusPartialContent)
		for notify.Sleep(t.Context(), time.Second) {
			w.Write([]byte{0})
			w.(counted).ResponseWriter.(http.Flusher).Flush()
		}
	})
	worker := r.caller("worker", cache)
	worker.shortcuts = transfer.NewShortcuts(cache, func(way string, why error) { t.Errorf("%s has failed: %v", way, why) })
	defer worker.shortcuts.Close()
	p := worker.places(s)
	go status(http.MethodGet, cache+p.Cached, nil, http.Header{transfer.HeaderTicket: {p.Ticket}})
	<-locked
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Second)
	defer cancel()
	check(t, must(worker.remote(s).Fetch(ctx, s.size)).To(ctx, io.Discard))
}
