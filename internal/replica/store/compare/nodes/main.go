//go:build unix

// Command nodes times three replicas as real processes: load, failover, restart.
package main

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	mathrand "math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/twinstep/twinstep/internal/replica"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type machine struct{ lag []time.Duration }

func (m *machine) Load(replica.Reader) error { return nil }
func (m *machine) Apply(w replica.Writer, e replica.Entry) []byte {
	m.lag = append(m.lag, time.Since(e.Time))
	w.Set(binary.BigEndian.AppendUint64([]byte("k"), e.Index), e.Data)
	return nil
}

func quantiles(d []time.Duration) string {
	if len(d) == 0 {
		return "-"
	}
	slices.Sort(d)
	return fmt.Sprint(d[len(d)/2].Round(time.Microsecond), "/", d[len(d)*99/100].Round(time.Microsecond), "/", d[len(d)-1].Round(time.Microsecond))
}

func node(number int, dir string, peers []string) {
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	t := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"n"}, NotAfter: time.Unix(1<<32, 0)}
	der := must(x509.CreateCertificate(nil, t, t, key.Public(), key))
	pool := x509.NewCertPool()
	pool.AddCert(must(x509.ParseCertificate(der)))
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, RootCAs: pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert, ServerName: "n"}
	m := new(machine)
	gap, _ := time.ParseDuration(os.Getenv("GAP"))
	r := must(replica.Open(replica.Config{Node: number, Peers: peers, Dir: dir, ServerTLS: config, ClientTLS: config, CommitGap: gap,
		Log: slog.New(slog.NewTextHandler(os.Stderr, nil)).With("node", number)}, m))
	ctx := context.Background()
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		var verb string
		var size, callers, perSecond, seconds int
		fmt.Sscan(in.Text(), &verb, &size, &callers, &perSecond, &seconds)
		switch verb {
		case "write":
			for _, err := r.Propose(ctx, nil); err != nil; _, err = r.Propose(ctx, nil) {
			}
			fmt.Println()
		case "ready":
			for s := r.Status(); !s.InTouch; s = r.Status() {
				time.Sleep(time.Millisecond)
			}
			fmt.Println(r.Status().Leader)
		case "load":
			if name := os.Getenv("PROFILE"); name != "" {
				pprof.StartCPUProfile(must(os.Create(fmt.Sprint(name, number))))
			}
			var before, after syscall.Rusage
			syscall.Getrusage(0, &before)
			r.View(func(replica.Reader) { m.lag = nil })
			var mu sync.Mutex
			var took []time.Duration
			var wg sync.WaitGroup
			start, failed := time.Now(), 0
			end := start.Add(time.Duration(seconds) * time.Second)
			for range callers {
				wg.Go(func() {
					data := make([]byte, max(size, 0))
					rand.Read(data)
					for i := 0; time.Now().Before(end); i++ {
						if perSecond > 0 {
							gap := time.Duration(callers) * time.Second / time.Duration(perSecond)
							time.Sleep(time.Until(start.Add(time.Duration(i)*gap + mathrand.N(gap))))
						}
						t := time.Now()
						var err error
						if size < 0 {
							err = r.Sync(ctx)
						} else {
							_, err = r.Propose(ctx, data)
						}
						mu.Lock()
						if took = append(took, time.Since(t)); err != nil {
							failed++
						}
						mu.Unlock()
					}
				})
			}
			wg.Wait()
			time.Sleep(time.Until(end))
			pprof.StopCPUProfile()
			syscall.Getrusage(0, &after)
			cpu := float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()) / float64(time.Since(start))
			r.View(func(replica.Reader) {
				fmt.Printf("%v term %d: %.0f/s, %d failed, %.3f core, call %s, apply lag %s, peak %d MB\n", r.Status().State, r.Status().Term,
					float64(len(took))/time.Since(start).Seconds(), failed, cpu, quantiles(took), quantiles(m.lag), after.Maxrss>>10)
			})
		}
	}
}

type process struct {
	*exec.Cmd
	in  io.Writer
	out *bufio.Reader
}

func (p *process) ask(line string) string {
	fmt.Fprintln(p.in, line)
	return strings.TrimSpace(must(p.out.ReadString('\n')))
}

func main() {
	if os.Args[1] == "node" {
		node(must(strconv.Atoi(os.Args[2])), os.Args[3], os.Args[4:])
		return
	}
	dir := must(os.MkdirTemp("", "nodes"))
	defer os.RemoveAll(dir)
	var peers []string
	for range 3 {
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		peers = append(peers, l.Addr().String())
		l.Close()
	}
	var nodes [3]*process
	start := func(i int) {
		cmd := exec.Command(os.Args[0], append([]string{"node", fmt.Sprint(i + 1), fmt.Sprint(dir, "/", i)}, peers...)...)
		if os.Getenv("LOG") != "" {
			cmd.Stderr = os.Stderr
		}
		nodes[i] = &process{cmd, must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))}
		must(0, cmd.Start())
	}
	kill := func(i int) { nodes[i].Process.Kill(); nodes[i].Wait() }
	settle := func() (leader int) {
		for _, n := range nodes {
			n.ask("write")
			leader = must(strconv.Atoi(n.ask("ready"))) - 1
		}
		return leader
	}
	for i := range nodes {
		start(i)
		defer kill(i)
	}
	for _, step := range os.Args[1:] {
		leader := settle()
		fmt.Println("==", step)
		var took []time.Duration
		switch step {
		case "kill", "pause":
			for range 10 {
				leader, t := settle(), time.Now()
				if step == "kill" {
					kill(leader)
				} else {
					nodes[leader].Process.Signal(syscall.SIGSTOP)
					time.Sleep(20 * time.Millisecond)
				}
				nodes[(leader+1)%3].ask("write")
				if took = append(took, time.Since(t)); step == "kill" {
					start(leader)
				} else {
					nodes[leader].Process.Signal(syscall.SIGCONT)
				}
			}
		case "restart":
			for i := range nodes {
				kill(i)
			}
			t := time.Now()
			for i := range nodes {
				start(i)
			}
			settle()
			took = append(took, time.Since(t))
		case "down", "wipe":
			victim := (leader + 1) % 3
			kill(victim)
			if step == "wipe" {
				os.RemoveAll(fmt.Sprint(dir, "/", victim))
			} else {
				nodes[leader].ask("load 10240 1 150 15")
			}
			t := time.Now()
			start(victim)
			nodes[victim].ask("ready")
			took = append(took, time.Since(t))
		case "du":
			fmt.Print(string(must(exec.Command("sh", "-c", "du -sm "+dir+"/*/*").Output())))
		default:
			var wg sync.WaitGroup
			for _, n := range nodes {
				wg.Go(func() { fmt.Println(n.ask(step)) })
			}
			wg.Wait()
		}
		if took != nil {
			fmt.Println(quantiles(took))
		}
	}
}
