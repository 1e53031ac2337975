package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/blob"
)

func backupCommand(a *cli.App) *cobra.Command {
	return a.Remote(&cobra.Command{
		Use:   "backup FILE",
		Short: "Save a running cluster's ledger and blobs",
		Long: `Saves everything that was confirmed before it started, while the cluster carries on.
FILE is replaced only once the new backup has been read back and checked. It holds
every input and output, but no key: keep the directory from init as well.

If the new backup lacks a blob, or FILE has outcomes or commands that it lacks, or is from another
cluster or version, this exits 1 and leaves FILE as it is. What could be saved is then in
FILE.incomplete-TIME. A batch that is dropped while the backup runs is saved all the same.

FILE must be a regular file, or a link to one.`,
		Example: `  twinstep backup "twinstep-$(date +%F).tar" --token-file config/admin.token`,
		Args:    cli.Arguments("FILE"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		ctx, stop := cli.Interruptible(ctx)
		defer stop()
		manifest, err := c.Backup(ctx, args[0])
		if _, poorer := errors.AsType[*client.PoorerBackupError](err); poorer {
			return cli.Exit(err, cli.ExitFailed, "Keep the earlier backups: they may hold the only copy of what is missing. See docs/recovery.md.")
		} else if err == nil {
			describeBackup(a, "Saved and checked", manifest)
			if _, err := format.Data.Read("it", manifest.Format); err != nil {
				terminal.Note("It has the cluster's data format, %q. Only a twinstep with that format can restore it, and this one has %q.", manifest.Format, format.Data.Version)
			}
		}
		return err
	})
}

func restoreCommand(a *cli.App) *cobra.Command {
	var dataDir, configFile string
	var revokedFiles []string
	command := &cobra.Command{
		Use:   "restore FILE --data DIR",
		Short: "Turn a backup into one node's disk",
		Long: `Checks a backup, and unpacks it as the disk of one node, any one. It needs no cluster
and no token. Stop every node first. Then start that node on DIR, and the others on
empty directories. Whatever happened after the backup is forgotten.

If the cluster has a bucket, give --config. The blobs then go straight to the bucket,
and need not fit in DIR.

Tokens that were revoked since the backup stay revoked, if this user revoked them, or if
any node's machine or the bucket is still the same. Otherwise copy
~/.local/state/twinstep/PIN.revoked from the user who did, and give --revoked.`,
		Example: `  twinstep restore twinstep-2027-01-04.tar --data /var/lib/twinstep`,
		Args:    cli.Arguments("FILE"),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			cfg := new(config.Config)
			if cmd.Flags().Changed("config") {
				if cfg, err = config.Load(configFile); err != nil {
					return cli.BadInput(err)
				}
			}
			file, err := os.Open(args[0])
			if err != nil {
				return cli.BadInput(err)
			}
			defer file.Close()
			for _, path := range revokedFiles { // a mistake here must not wait for a long restore
				if _, _, err := readTokens(path); err != nil {
					return cli.BadInput(err)
				}
			}
			var revoked string
			manifest, err := coordinator.RestoreWith(cmd.Context(), cfg, dataDir, bufio.NewReader(file), func(m client.Manifest, w ledger.Writer) (err error) {
				revoked, err = revokeAgain(w, m.CA, m.History, revokedFiles)
				return err
			})
			if errors.Is(err, config.ErrBad) {
				return cli.BadInput(err)
			} else if errors.Is(err, blob.ErrDisk) && cfg.Bucket == nil {
				return cli.Exit(fmt.Errorf("cannot restore %s: %w", args[0], err), cli.ExitFailed, "If the cluster has a bucket, --config puts the blobs there.")
			} else if err != nil {
				return fmt.Errorf("cannot restore %s: %w", args[0], err)
			}
			describeBackup(a, "Restored", manifest)
			if manifest.LostBlobs > 0 {
				terminal.Note("Warning: it lacks %s that no node had. The log of the node that made it names them.", terminal.Count(manifest.LostBlobs, "blob"))
			}
			a.Out.Line("%s", revoked)
			a.Out.Line("Start one node on %s, and every other on an empty directory.", dataDir)
			return nil
		},
	}
	command.Flags().StringVar(&dataDir, "data", "", "unpack into `DIR`, which is new or empty (required)")
	// Gains a restore onto a disk that is smaller than the backup. It is off because most clusters have no bucket. Turn it on for one
	// that has. The gain was not measured. See journal/bugs/operator-6-backup-larger-than-a-disk.md.
	command.Flags().StringVar(&configFile, "config", "", "put the blobs in the bucket that a node's `FILE` names")
	command.Flags().StringArrayVar(&revokedFiles, "revoked", nil, "also end the tokens that another operator's `FILE` lists as revoked (repeatable)")
	command.MarkFlagRequired("data")
	return command
}

func describeBackup(a *cli.App, done string, m client.Manifest) {
	a.Out.Line("%s the cluster %s as of %s: a ledger of %.1f MB, and %s of %.1f MB.",
		done, m.CA, m.Taken.Format(time.RFC3339), float64(m.LedgerBytes)/1e6, terminal.Count(m.Blobs, "blob"), float64(m.BlobBytes)/1e6)
}
