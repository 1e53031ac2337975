// Package config makes, reads and changes the files that a cluster starts from:
// one for each node, which holds the CA's key, and the operator's first token.
package config

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/twinstep/twinstep/internal/machine"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/replica"
	"github.com/twinstep/twinstep/internal/storage/textfile"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ErrBad marks a mistake in what the operator asked for.
var ErrBad = errors.New("bad configuration")

// A node serves its API on its port, and talks to other nodes on the next ones.
const replicaPortOffset, portsPerNode = 1, 10

const timeToFound = 24 * time.Hour

// Config is one node's configuration file. It holds the CA's key: keep it secret.
type Config struct {
	// Node counts from 1, and Nodes lists the API addresses of all of them.
	Node  int      `json:"node"`
	Nodes []string `json:"nodes"`

	// Moves has a number for each node that has changed its address. Each change raises it,
	// and the other nodes then ignore a machine that has a lower one.
	Moves replica.Moves `json:"moves,omitzero"`
	// Retired is ignored. Earlier releases wrote it, and their files must load.
	Retired []string `json:"retired,omitempty"`

	// AdminDigest is the SHA-256 of the first operator token's secret, in hex.
	AdminDigest string `json:"admin_digest"`

	// FoundBy is when empty disks cease to found the cluster. On new machines nothing
	// else tells its first start from the loss of every disk.
	FoundBy time.Time `json:"found_by,omitzero"`

	// ReplaySlots bounds the trusted replays that this node runs at once.
	// Unset, it is one for every 8 cores.
	ReplaySlots int `json:"replay_slots,omitempty"`

	// The least time that a worker is given to make progress, and to answer a
	// question. Unset, they are 10 s and 30 s.
	ProgressTimeoutMs int64 `json:"progress_timeout_ms,omitempty"`
	AnswerTimeoutMs   int64 `json:"answer_timeout_ms,omitempty"`

	// A worker that has been offline for this long is removed until it returns. Unset, it is an hour.
	WorkerExpiryMs int64 `json:"worker_expiry_ms,omitempty"`

	// After a start of all nodes, users wait at most this long for the workers to show their milestones, so old images may serve
	// them. Unset, they wait 5 s for all workers, and then until something speaks for the ledger.
	StartWaitMs int64 `json:"start_wait_ms,omitempty"`

	// Bucket, if set, keeps the blobs, in place of a majority of the nodes' disks.
	Bucket *s3.Config `json:"bucket,omitempty"`

	CA *identity.CA `json:"ca"`

	// Lost lists the nodes that the operator declares gone for good. It is an
	// order for one start, and so never part of the file.
	Lost []int `json:"-"`
	// NoMachine lists those of them that can never start.
	NoMachine []int `json:"-"`

	// NoteFolders are where the node may keep what must outlive its disk, the best first.
	NoteFolders []string `json:"-"`
	// StateFolder is the user's, which comes after those.
	StateFolder string `json:"-"`

	// OnDamage, if set, is called when the node has found its ledger damaged. The next
	// start rebuilds it, so OnDamage may start the process again.
	OnDamage func(error) `json:"-"`
	// OnFailedView, if set, is called when the ledger cannot be read, and must end the process. Otherwise the node panics.
	OnFailedView func(error) `json:"-"`

	// FixedSeed, if set, takes the chance out of the log's draws and samples. Only tests may set it, so no file can.
	FixedSeed string `json:"-"`

	// CallerBytes, if set, takes the place of [CallerMemoryBytes].
	CallerBytes int64 `json:"-"`
	// ReleaseDir, if set, has the signed binaries for workers that follow the cluster's version.
	ReleaseDir string `json:"-"`
	// RehearsedRun is the least that the referee times any run at. It is for drills whose workers sleep through their runs.
	RehearsedRun time.Duration `json:"-"`

	// Programs says whether this node referees native builds. It comes from flags.
	Programs sandbox.Config `json:"-"`
}

// Init makes a new cluster's CA, and writes into dir a configuration for each
// node, the operator's token, and the CA's certificate. Each configuration passes
// through edits.
func Init(dir string, nodes []string, edits ...func(*Config)) error {
	if err := checkNodes(nodes); err != nil {
		return err
	}
	ca, err := identity.NewCA()
	if err != nil {
		return err
	}
	token := identity.Token{Nodes: nodes, Pin: ca.Pin(), Secret: identity.NewSecret()}
	digest, foundBy := token.Secret.Digest(), time.Now().Add(timeToFound).UTC().Truncate(time.Millisecond)
	files := map[string][]byte{"admin.token": []byte(token.String() + "\n"), "ca.pem": ca.CertificatePEM()}
	for i := range nodes {
		cfg := Config{Node: i + 1, Nodes: nodes, AdminDigest: hex.EncodeToString(digest[:]), CA: ca, FoundBy: foundBy}
		for _, edit := range edits {
			edit(&cfg)
		}
		if err := cfg.checkBucket(); err != nil {
			return err
		}
		text, err := json.MarshalIndent(cfg, "", "  ")
		if err != nil {
			return err
		}
		files[fmt.Sprintf("node-%d.conf", i+1)] = append(text, '\n')
	}
	for name := range files {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%w: %s already holds a cluster's keys; choose another directory", ErrBad, dir)
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for name, data := range files {
		if err := durable.Create(filepath.Join(dir, name), data, 0o600); err != nil {
			return err
		}
	}
	_ = durable.SyncDir(filepath.Join(dir, "..")) // in case dir is new; it need not be ours to read
	return durable.SyncDir(dir)
}

// TakeSettings copies what an operator can set, and nothing that names a cluster or its nodes.
func (c *Config) TakeSettings(from *Config) {
	settings := *from
	settings.Node, settings.Nodes, settings.Moves, settings.Retired = c.Node, c.Nodes, c.Moves, c.Retired
	settings.CA, settings.AdminDigest, settings.FoundBy = c.CA, c.AdminDigest, c.FoundBy
	*c = settings
}

// Load reads a file that Init wrote.
func Load(path string) (*Config, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBad, err)
	}
	var cfg Config
	if err := cmp.Or(decodeStrictly(text, &cfg), cfg.checkNumbers()); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrBad, path, err)
	}
	if cfg.CA == nil || cfg.Node < 1 || cfg.Node > len(cfg.Nodes) {
		return nil, fmt.Errorf("%w: %s lacks its CA or its node's number; was it written by `twinstep init`?", ErrBad, path)
	}
	return &cfg, errors.Join(checkNodes(cfg.Nodes), cfg.checkBucket())
}

// OpenBucket needs Bucket to be set.
func (c *Config) OpenBucket() (*s3.Bucket, error) { return s3.Open(*c.Bucket, c.CA.Pin().String()) }

func (c *Config) checkBucket() error {
	if c.Bucket == nil {
		return nil
	}
	if _, err := c.OpenBucket(); err != nil {
		return fmt.Errorf("%w: the bucket: %w", ErrBad, err)
	}
	return nil
}

func checkNodes(nodes []string) error {
	if err := replica.CheckSize(len(nodes)); err != nil {
		return fmt.Errorf("%w: %w", ErrBad, err)
	}
	for i, node := range nodes {
		host, port := splitAddress(node)
		if host == "" || port < 1 || port > 65536-portsPerNode {
			return fmt.Errorf("%w: %q is not HOST:PORT", ErrBad, node)
		}
		if ip := net.ParseIP(host); ip.IsUnspecified() || ip.IsMulticast() {
			return fmt.Errorf("%w: %s is not an address that workers and other nodes can dial; give the machine's own name or address, and the node will listen on every interface", ErrBad, node)
		}
		for _, other := range nodes[:i] {
			if otherHost, otherPort := splitAddress(other); otherHost == host && max(port-otherPort, otherPort-port) < portsPerNode {
				return fmt.Errorf("%w: %s and %s are too close; a node uses its port and the nine after it", ErrBad, other, node)
			}
		}
	}
	return nil
}

// splitAddress returns zero values for what it cannot read.
func splitAddress(address string) (host string, port int) {
	host, digits, _ := net.SplitHostPort(address)
	port, _ = strconv.Atoi(digits)
	return host, port
}

// ReplicaAddresses are where the nodes replicate the log.
func (c *Config) ReplicaAddresses() []string {
	addresses := make([]string, len(c.Nodes))
	for i, node := range c.Nodes {
		host, port := splitAddress(node)
		addresses[i] = net.JoinHostPort(host, strconv.Itoa(port+replicaPortOffset))
	}
	return addresses
}

// URL is that of a node's API.
func (c *Config) URL(node int) string { return "https://" + c.Nodes[node-1] }

// PoolMemoryBytes bounds the memory of all the trusted replays that a node runs at once. It
// is half of the machine's, but always enough for a program with the default limit.
func PoolMemoryBytes() uint64 {
	const leastBytes = 1 << 30
	return max(machine.MemoryBytes()/2, leastBytes)
}

// RefereeMemoryBytes bounds the memory of all the large jobs whose answers a node examines at once.
// It is a quarter of the machine's, which leaves as much beside it and the trusted replays. On a small machine it is up to half.
func RefereeMemoryBytes() uint64 {
	const enoughBytes, leastBytes = 2 << 30, 1 << 30
	return max(machine.MemoryBytes()/4, min(machine.MemoryBytes()/2, enoughBytes), leastBytes)
}

// CallerMemoryBytes bounds what a node holds for all of its callers together. 30,000 idle workers take half of the most.
func CallerMemoryBytes() int64 {
	const mostBytes = 3 << 30
	return int64(min(cmp.Or(machine.MemoryBytes()/8*3, mostBytes), mostBytes))
}

// PoolSlots is ReplaySlots, or its default.
func (c *Config) PoolSlots() int {
	if c.ReplaySlots > 0 {
		return c.ReplaySlots
	}
	return max(1, runtime.NumCPU()/8)
}

// WorkerExpiry is WorkerExpiryMs, or its default.
func (c *Config) WorkerExpiry() time.Duration {
	if c.WorkerExpiryMs > 0 {
		return time.Duration(c.WorkerExpiryMs) * time.Millisecond
	}
	return time.Hour
}

// StartWait is StartWaitMs, or its default, which outlasts a worker's longest pause between two dials.
func (c *Config) StartWait() time.Duration {
	return cmp.Or(time.Duration(c.StartWaitMs)*time.Millisecond, 5*time.Second)
}

// FoundingWait is the wait after a start on empty disks. If they are lost ones, no worker has missed its cluster for
// longer than these files are old, and a worker pauses for under a third of that time. So a script that
// starts the nodes straight after init hardly waits. See journal/restore-says-what-it-is.md.
func (c *Config) FoundingWait(now time.Time) time.Duration {
	if age := now.Sub(c.FoundBy.Add(-timeToFound)); age > 0 { // or else the clocks disagree
		return min(age/2, c.StartWait())
	}
	return c.StartWait()
}

// LostMajority reports whether the operator has chosen this ledger, whatever it lacks.
func (c *Config) LostMajority() bool { return c.countLost() > len(c.Nodes)/2 }

// LostAll reports whether the operator has named every node as lost.
func (c *Config) LostAll() bool { return c.countLost() == len(c.Nodes) }

func (c *Config) countLost() int { return len(slices.Compact(slices.Sorted(slices.Values(c.Lost)))) }

// Admin returns a record for the first operator token.
func (c *Config) Admin() *pb.Token {
	digest, _ := hex.DecodeString(c.AdminDigest) // a bad one matches no secret
	return &pb.Token{SecretDigest: digest, Role: pb.Role_ROLE_OPERATOR, Holder: "admin"}
}

// PoolName is that of a node's worker for trusted replays.
func PoolName(node int) string { return fmt.Sprint("node-", node) }
