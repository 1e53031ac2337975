package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/rollback"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/durable"
)

// A restoration is what both kinds of restore are given.
type restoration struct {
	*cli.App
	file, dataDir string
	cfg           *config.Config // nil without --config
}

func restoreCommand(a *cli.App) *cobra.Command {
	var (
		r                 = restoration{App: a}
		configFile        string
		nodes             []string
		replace, rehearse bool
	)
	command := &cobra.Command{
		Use:   "restore FILE --data DIR {--replace | --rehearse}",
		Short: "Turn a backup into one node's disk",
		Long: `Checks a backup, and unpacks it as the disk of one node, any one. It needs no cluster
and no token.

--replace is a real restore. Stop every node first. Then start that node on DIR, and the
others on empty directories. Whatever happened after the backup is forgotten. Tokens that
were revoked since stay revoked. If there is no bucket, and most machines are new,
all tokens end, and the one that this command prints is the operator's.

--rehearse makes a separate cluster with a copy of the data, and writes its configuration
and its token in DIR-config. It has its own CA, tokens and part of the bucket, so it can
run at any address, and no real user, worker or node will talk to it.

If the cluster has a bucket, give --config. The blobs then go straight to the bucket,
and need not fit in DIR.`,
		Example: `  twinstep restore twinstep-2027-01-04.tar --data /var/lib/twinstep --replace
  twinstep restore twinstep-2027-01-04.tar --data trial --rehearse`,
		Args: cli.Arguments("FILE"),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if r.file = args[0]; replace == rehearse {
				return cli.Exit(errors.New("give either --replace or --rehearse"), cli.ExitBadInput,
					"--replace makes the backup the real cluster's ledger. --rehearse makes a separate cluster, to try things on.")
			}
			if cmd.Flags().Changed("config") {
				if r.cfg, err = config.Load(configFile); err != nil {
					return cli.BadInput(err)
				}
			}
			if rehearse {
				return r.rehearse(cmd.Context(), nodes)
			}
			if cmd.Flags().Changed("nodes") {
				return cli.Exit(errors.New("--nodes is for a rehearsal"), cli.ExitBadInput, "`twinstep cluster nodes` moves a real node.")
			}
			return r.replace(cmd.Context())
		},
	}
	command.Flags().StringVar(&r.dataDir, "data", "", "unpack into `DIR`, which is new or empty (required)")
	// One of these two is required, since only the operator knows which is meant. See journal/restore-says-what-it-is.md.
	command.Flags().BoolVar(&replace, "replace", false, "make the backup the real cluster's ledger")
	command.Flags().BoolVar(&rehearse, "rehearse", false, "make a separate cluster, with its configuration in DIR-config")
	command.Flags().StringSliceVar(&nodes, "nodes", []string{"localhost:7500"}, "with --rehearse: its nodes, as `HOST:PORT,...`")
	// Gains a restore onto a disk that is smaller than the backup. It is off because most clusters have no bucket. Turn it on for one
	// that has. The gain was not measured. See journal/bugs/operator-6-backup-larger-than-a-disk.md.
	command.Flags().StringVar(&configFile, "config", "", "put the blobs in the bucket that a node's `FILE` names; a rehearsal also takes its settings")
	command.MarkFlagRequired("data")
	return command
}

func (r restoration) unpack(ctx context.Context, o coordinator.RestoreOptions) (m client.Manifest, _ error) {
	file, err := os.Open(r.file)
	if err != nil {
		return m, cli.BadInput(err)
	}
	defer file.Close()
	switch m, err = coordinator.Restore(ctx, r.dataDir, bufio.NewReader(file), o); {
	case errors.Is(err, config.ErrBad):
		return m, cli.BadInput(err)
	case errors.Is(err, blob.ErrDisk) && (r.cfg == nil || r.cfg.Bucket == nil):
		return m, cli.Exit(fmt.Errorf("cannot restore %s: %w", r.file, err), cli.ExitFailed, "If the cluster has a bucket, --config puts the blobs there.")
	case err != nil:
		return m, fmt.Errorf("cannot restore %s: %w", r.file, err)
	}
	describeBackup(r.App, "Restored", m)
	if m.LostBlobs > 0 {
		terminal.Note("Warning: it lacks %s that no node had. The log of the node that made it names them.", terminal.Count(m.LostBlobs, "blob"))
	}
	return m, nil
}

func (r restoration) replace(ctx context.Context) error {
	m, err := r.unpack(ctx, coordinator.RestoreOptions{Config: r.cfg, List: ownList})
	if err != nil {
		return err
	}
	r.Out.Line("Start one node on %s, and every other on an empty directory.", r.dataDir)
	path := filepath.Join(r.dataDir, rollback.OperatorFile)
	r.Out.Line("Tokens work as before, if most nodes' machines or the bucket have kept the list of revoked ones. Otherwise all end")
	r.Out.Line("at that start. Then run `twinstep owner readmit` with the new operator's token, which will be in %s.", path)

	operator := identity.Token{Nodes: m.Nodes, Secret: identity.NewSecret()}
	if r.cfg != nil {
		operator.Nodes = r.cfg.Nodes
	}
	if operator.Pin, err = identity.ParsePin(m.CA); err != nil || operator.Nodes == nil { // the earliest backups have no addresses
		return err
	}
	r.Out.Line("  %s", operator)
	return errors.Join(durable.Create(path, []byte(operator.String()+"\n"), 0o600), durable.SyncDir(r.dataDir))
}

func (r restoration) rehearse(ctx context.Context, nodes []string) error {
	dir, err := filepath.Abs(r.dataDir)
	if err != nil {
		return err
	}
	if dir += "-config"; filepath.IsLocal(r.dataDir) && filepath.Clean(r.dataDir) != "." {
		dir = filepath.Clean(r.dataDir) + "-config"
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o700); err != nil {
		return cli.BadInput(err)
	}
	if err := os.Mkdir(dir, 0o700); errors.Is(err, fs.ErrExist) {
		return cli.Exit(fmt.Errorf("%s exists", dir), cli.ExitBadInput, "Delete it if it is an earlier rehearsal's, or choose another --data.")
	} else if err != nil {
		return cli.BadInput(err)
	}
	file := func(node int) string { return filepath.Join(dir, fmt.Sprintf("node-%d.conf", node)) }
	var own *config.Config
	err = config.Init(dir, nodes, func(c *config.Config) {
		if own = c; r.cfg != nil {
			c.TakeSettings(r.cfg)
		}
		c.StartWaitMs = 1 // no worker has anything to show it
	})
	if errors.Is(err, config.ErrBad) {
		err = cli.BadInput(err)
	} else if err == nil {
		_, err = r.unpack(ctx, coordinator.RestoreOptions{Config: own, Rehearsal: true})
	}
	if err != nil {
		os.RemoveAll(dir) // if it stays, the next try names it
		return err
	}
	r.Out.Line("This rehearsal is a cluster of its own, in which no real token works. Start it:")
	for i := range nodes {
		data := r.dataDir
		if i > 0 {
			data = fmt.Sprintf("%s-%d", strings.TrimSuffix(dir, "-config"), i+1)
		}
		r.Out.Line("  twinstep coordinator --config %s --data %s    # on %s", file(i+1), data, nodes[i])
	}
	r.Out.Line("Then:")
	r.Out.Line("  twinstep status --token-file %s", filepath.Join(dir, "admin.token"))
	if own.Bucket != nil {
		r.Out.Line("When you are done, delete its objects under %s/%s/.", strings.TrimSuffix(own.Bucket.URL, "/"), own.CA.Pin())
	}
	return nil
}

func ownerReadmitCommand(a *cli.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "readmit {OWNER... | --all}",
		Short: "Let owners work again after a restore has ended all tokens",
		Long: `If a restore cannot tell which tokens have been revoked, join tokens and invitations
lapse, and their workers wait. This makes the same tokens work again, so nothing has to
be done on any machine. A party's name stands for its owners and its volunteers.

First revoke again whatever was revoked after the backup. That stays revoked.`,
		Example: `  twinstep token revoke --owner mallory
  twinstep owner readmit --all`,
	}
	// Saves naming each owner. It is off because it also readmits those whose revocation was lost. Turn it on once you have
	// revoked those again. See journal/restore-says-what-it-is.md.
	all := command.Flags().Bool("all", false, "readmit every owner and invitation that is not revoked")
	command.Args = func(_ *cobra.Command, names []string) error {
		if *all == (len(names) > 0) {
			return cli.BadInput(errors.New("name the owners to readmit, or give --all"))
		}
		return nil
	}
	return a.Remote(command, func(ctx context.Context, c *client.Client, names []string) (err error) {
		if *all {
			err = c.ReadmitAll(ctx)
		} else {
			err = c.Readmit(ctx, names...)
		}
		if err == nil {
			a.Out.Line("Readmitted. Their workers reconnect by themselves.")
		}
		return err
	})
}
