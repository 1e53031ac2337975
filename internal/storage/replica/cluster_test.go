package replica

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
	"github.com/twinstep/twinstep/internal/testbed/memdisk"
	"github.com/twinstep/twinstep/internal/testbed/memnet"
)

// timeout is how long anything that must happen may take, on the busiest machine.
const timeout = time.Minute

// onFakeClock runs a test whose time passes only while all its goroutines wait. So a busy machine brings no timeout.
// A test needs the real clock if a node waits inside a lock, as with a slow disk, or if a failed disk halts its goroutines for good.
func onFakeClock(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	// Raft never answers a proposal that was queued as it shut down, and synctest panics at such a goroutine once the test has ended.
	ended := false
	defer func() {
		if ended {
			recover()
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { ended = true })
		test(t)
	})
}

// chain is a machine that stores "key=value" commands, and hashes every entry
// it is given, so that two nodes agree only if they applied the same.
type chain struct {
	digest []byte
	loads  int
}

func (c *chain) Load(r Reader) error {
	c.digest, _ = r.Get([]byte("digest"))
	c.loads++
	return nil
}

func (c *chain) Apply(w Writer, e Entry) []byte {
	sum := sha256.New()
	fmt.Fprint(sum, c.digest, e.Index, e.Term, e.Time, e.Seed)
	sum.Write(e.Data)
	c.digest = sum.Sum(nil)
	w.Set([]byte("digest"), c.digest)
	key, value, _ := strings.Cut(string(e.Data), "=")
	previous, _ := w.Get([]byte("k/" + key))
	if value == "" {
		w.Delete([]byte("k/" + key))
	} else {
		w.Set([]byte("k/"+key), []byte(value))
	}
	return previous
}

// testCluster runs real nodes on a network in memory, with disks in memory that can
// lose power, and a wire between each two nodes that can be cut.
type testCluster struct {
	testing.TB
	network *memnet.Network
	tuning  tuning
	nodes   []*testNode // by number; 0 is unused
}

type testNode struct {
	*Replica // nil while the node is down
	number   int
	machine  *chain
	disk     *memdisk.Disk
	fault    atomic.Pointer[func(errorfs.Op) error]
	address  atomic.Pointer[string]
	peers    []string
	cutFrom  [store.MaxNodes + 1]atomic.Bool // by node: its calls to this one hang
}

func newCluster(t testing.TB, size int) *testCluster {
	return newClusterOn(t, new(memnet.Network), size)
}

func newClusterOn(t testing.TB, network *memnet.Network, size int) *testCluster {
	c := &testCluster{TB: t, network: network, tuning: standard, nodes: []*testNode{nil}}
	c.tuning.dial = c.network.Dial
	c.tuning.silence = 400 * time.Millisecond
	for number := 1; number <= size; number++ {
		c.nodes = append(c.nodes, &testNode{number: number, disk: memdisk.New()})
	}
	for _, from := range c.nodes[1:] {
		for _, to := range c.nodes[1:] {
			from.peers = append(from.peers, c.wire(from, to))
		}
	}
	t.Cleanup(func() { c.crash(c.running()...) })
	return c
}

func startCluster(t testing.TB, size int) *testCluster {
	c := newCluster(t, size)
	c.start(c.all()...)
	c.settle()
	return c
}

func (c *testCluster) listen() net.Listener {
	listener := c.network.Listen()
	c.Cleanup(func() { listener.Close() })
	return listener
}

// wire returns the address at which from reaches to. While it is cut it holds
// everything back, as a real partition or a paused process does. What it holds
// is lost if from crashes meanwhile.
func (c *testCluster) wire(from, to *testNode) string {
	listener := c.listen()
	relay := func(dst, src net.Conn) {
		buffer := make([]byte, 32<<10)
		for {
			n, err := src.Read(buffer)
			life := from.address.Load()
			for to.cutFrom[from.number].Load() && c.Context().Err() == nil {
				time.Sleep(5 * time.Millisecond)
				if from.address.Load() != life {
					n, err = 0, net.ErrClosed
				}
			}
			if _, writeErr := dst.Write(buffer[:n]); err != nil || writeErr != nil {
				dst.Close()
				return
			}
		}
	}
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			var out net.Conn
			if address := to.address.Load(); address != nil {
				out, _ = c.network.Dial(c.Context(), "tcp", *address)
			}
			if out == nil {
				in.Close()
				continue
			}
			go relay(in, out)
			go relay(out, in)
		}
	}()
	return listener.Addr().String()
}

var testTLS = sync.OnceValue(func() *tls.Config {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"node"}, NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	der, _ := x509.CreateCertificate(nil, template, template, public, private)
	certificate, _ := x509.ParseCertificate(der)
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert, ServerName: "node",
	}
})

func (c *testCluster) open(number int, adjust func(*Config)) error {
	n := c.nodes[number]
	log := slog.New(slog.NewTextHandler(c.Output(), nil)).With("node", number)
	cfg := Config{Cluster: "test", Node: number, Peers: n.peers, Dir: "data", ServerTLS: testTLS(), ClientTLS: testTLS(), Log: log}
	adjust(&cfg)
	tuning, listener := c.tuning, c.listen()
	tuning.listen = func(string) (net.Listener, error) { return listener, nil }
	tuning.fs = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := n.fault.Load(); fault != nil {
			return (*fault)(op)
		}
		return nil
	}))
	n.machine = new(chain)
	var err error
	if n.Replica, err = open(cfg, n.machine, tuning); err == nil {
		n.address.Store(new(listener.Addr().String()))
	}
	return err
}

func (c *testCluster) start(numbers ...int) { c.startWithOverride(nil, numbers...) }

func (c *testCluster) startWithOverride(override []int, numbers ...int) {
	c.Helper()
	for _, number := range numbers {
		if err := c.open(number, func(cfg *Config) { cfg.Override = override }); err != nil {
			c.Fatal(err)
		}
	}
}

// crash cuts the nodes' power: their disks keep only what was synced.
func (c *testCluster) crash(numbers ...int) {
	for _, number := range numbers {
		c.nodes[number].address.Store(nil)
		c.nodes[number].stop(ErrClosed)
	}
	for _, number := range numbers {
		n := c.nodes[number]
		n.disk = c.copyDisk(number)
		if err := n.Close(); err != nil && n.Replica.disk.Err() == nil {
			c.Errorf("closing node %d: %v", number, err)
		}
		n.Replica = nil
	}
}

func (c *testCluster) copyDisk(number int) *memdisk.Disk {
	return c.nodes[number].disk.CrashClone(vfs.CrashCloneCfg{})
}

func (c *testCluster) wipe(numbers ...int) {
	for _, number := range numbers {
		c.nodes[number].disk = memdisk.New()
	}
}

func (c *testCluster) isolate(number int, cut bool) {
	for _, other := range c.all() {
		c.nodes[number].cutFrom[other].Store(cut)
		c.nodes[other].cutFrom[number].Store(cut)
	}
}

func (c *testCluster) all() (numbers []int) {
	for _, n := range c.nodes[1:] {
		numbers = append(numbers, n.number)
	}
	return numbers
}

func (c *testCluster) running() []int {
	return slices.DeleteFunc(c.all(), func(number int) bool { return c.nodes[number].Replica == nil })
}

func (c *testCluster) others(number int) []int {
	return slices.DeleteFunc(c.all(), func(other int) bool { return other == number })
}

func (c *testCluster) eventually(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, number := range c.running() {
				c.Logf("node %d: %+v %+v", number, c.nodes[number].Status(), c.nodes[number].report())
			}
			c.Fatalf("still waiting until %s", what)
		}
	}
}

// settle waits until every running node has caught up with one leader, and returns that.
func (c *testCluster) settle() (leader int) {
	c.Helper()
	c.eventually("all follow one leader", func() bool {
		leader = c.nodes[c.running()[0]].Status().Leader
		return slices.Contains(c.running(), leader) && !slices.ContainsFunc(c.running(), func(number int) bool {
			s := c.nodes[number].Status()
			return s.Leader != leader || !s.InTouch || (s.State == Leader) != (number == leader)
		})
	})
	return leader
}

func (c *testCluster) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), d)
	c.Cleanup(cancel)
	return ctx
}

// put retries until the write is confirmed, as callers do.
func (c *testCluster) put(number int, key, value string) {
	c.Helper()
	for ctx := c.within(timeout); ; {
		if _, err := c.nodes[number].Propose(ctx, []byte(key+"="+value)); err == nil {
			return
		} else if ctx.Err() != nil || c.nodes[number].Err() != nil {
			c.Fatalf("writing %s on node %d: %v", key, number, err)
		}
	}
}

func read(r *Replica, key string) (value string) {
	r.View(func(keys Reader) {
		stored, _ := keys.Get([]byte("k/" + key))
		value = string(stored)
	})
	return value
}

// expect checks that every running node reads value, and that all have applied the same.
func (c *testCluster) expect(key, value string) {
	c.Helper()
	for _, number := range c.running() {
		if err := c.nodes[number].Sync(c.within(timeout)); err != nil {
			c.Fatalf("sync on node %d: %v", number, err)
		}
		if got := read(c.nodes[number].Replica, key); got != value {
			c.Fatalf("node %d has %s=%.40q, want %.40q", number, key, got, value)
		}
	}
	c.eventually("all nodes hold the same", func() bool {
		contents := map[string]bool{}
		for _, number := range c.running() {
			n, sum := c.nodes[number], sha256.New()
			n.View(func(keys Reader) {
				sum.Write(n.machine.digest)
				for key, value := range keys.Scan(nil, nil) {
					io.WriteString(sum, string(key)+string(value))
				}
			})
			contents[string(sum.Sum(nil))] = true
		}
		return len(contents) == 1
	})
}
