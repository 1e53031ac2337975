package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator"
	"github.com/twinstep/twinstep/internal/coordinator/config"
)

func init() { register(forOperator, backupCommand, restoreCommand) }

func backupCommand(a *app) *cobra.Command {
	return a.remote(&cobra.Command{
		Use:   "backup FILE",
		Short: "Save a running cluster's ledger and blobs",
		Long: `Saves everything that was confirmed before it started, while the cluster carries on.
FILE is replaced only once the new backup has been read back and checked. It holds
every input and output, but no key: keep the directory from init as well.`,
		Example: `  twinstep backup "twinstep-$(date +%F).tar" --token-file config/admin.token`,
		Args:    arguments("FILE"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		ctx, stop := interruptible(ctx)
		defer stop()
		manifest, err := c.Backup(ctx, args[0])
		if err == nil {
			a.describeBackup("Saved and checked", manifest)
		}
		return err
	})
}

func restoreCommand(a *app) *cobra.Command {
	var dataDir string
	command := &cobra.Command{
		Use:   "restore FILE --data DIR",
		Short: "Turn a backup into one node's disk",
		Long: `Checks a backup, and unpacks it as the disk of one node, any one. It needs no cluster
and no token. Stop every node first. Then start that node on DIR, and the others on
empty directories. Whatever happened after the backup is forgotten.`,
		Example: `  twinstep restore twinstep-2027-01-04.tar --data /var/lib/twinstep`,
		Args:    arguments("FILE"),
		RunE: func(_ *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return badInput(err)
			}
			defer file.Close()
			manifest, err := coordinator.Restore(dataDir, bufio.NewReader(file))
			if errors.Is(err, config.ErrBad) {
				return badInput(err)
			} else if err != nil {
				return fmt.Errorf("cannot restore %s: %w", args[0], err)
			}
			a.describeBackup("Restored", manifest)
			a.line("Start one node on %s, and every other on an empty directory.", dataDir)
			return nil
		},
	}
	command.Flags().StringVar(&dataDir, "data", "", "unpack into `DIR`, which is new or empty (required)")
	command.MarkFlagRequired("data")
	return command
}

func (a *app) describeBackup(done string, m client.Manifest) {
	a.line("%s the cluster %s as of %s: a ledger of %.1f MB, and %s of %.1f MB.",
		done, m.CA, m.Taken.Format(time.RFC3339), float64(m.LedgerBytes)/1e6, count(m.Blobs, "blob"), float64(m.BlobBytes)/1e6)
	if m.LostBlobs > 0 {
		note("Warning: it lacks %s that no node had. The log of the node that made it names them.", count(m.LostBlobs, "blob"))
	}
}

func clusterMoveCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "move DIR NODE HOST:PORT",
		Short: "Give a node a new address",
		Long: `Rewrites the files that init wrote in DIR, for a machine that replaces a node at another
address. Other tokens go on working through the addresses that they still have right.`,
		Example: `  twinstep cluster move config 3 d.lab.example:7400`,
		Args:    arguments("DIR", "NODE", "HOST:PORT"),
		RunE: func(_ *cobra.Command, args []string) error {
			node, err := strconv.Atoi(args[1])
			if err != nil {
				return badInput(fmt.Errorf("NODE is a number, not %q", args[1]))
			}
			if err := config.Move(args[0], node, args[2]); errors.Is(err, config.ErrBad) {
				return badInput(err)
			} else if err != nil {
				return err
			}
			a.line("Rewrote every node's configuration, and admin.token. Copy each to its machine.")
			a.line("Start node %d at %s first. Then restart the others, one at a time.", node, args[2])
			return nil
		},
	}
}
