package main

import (
	"bytes"
	"crypto/rand"
	"debug/buildinfo"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/mod/sumdb/note"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/release"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/storage/durable"
)

func releaseCommand(a *cli.App) *cobra.Command {
	return cli.Parent("release", "Sign binaries for the workers that follow the cluster's version", releaseKeyCommand(a), releaseSignCommand(a))
}

func releaseKeyCommand(a *cli.App) *cobra.Command {
	return &cobra.Command{
		Use:   "key FILE",
		Short: "Write a new signing key, and print its public half",
		Long: `Owners give the public half to ` + "`twinstep worker --follow`" + `. Whoever has FILE, and a node,
can then run any code on their machines. So keep it off the nodes.`,
		Example: `  twinstep release key release.key > release.pub`,
		Args:    cli.Arguments("FILE"),
		RunE: func(_ *cobra.Command, args []string) error {
			private, public, err := note.GenerateKey(rand.Reader, "twinstep-release")
			if err != nil {
				return err
			}
			if err := durable.Create(args[0], []byte(private+"\n"+public+"\n"), 0o600); errors.Is(err, fs.ErrExist) {
				return cli.Exit(err, cli.ExitBadInput, "The public half of a key is the second line of its file.")
			} else if err != nil {
				return cli.BadInput(err)
			}
			a.Out.Line("%s", public)
			return nil
		},
	}
}

func releaseSignCommand(a *cli.App) *cobra.Command {
	var keyFile, dir string
	lifetime := 365 * 24 * time.Hour
	command := &cobra.Command{
		Use:   "sign BINARY... --key FILE --out DIR",
		Short: "Sign binaries of this version, one for each platform",
		Long: `Copies each binary to DIR, with a signed note. Give every node a copy of DIR, as
` + "`twinstep coordinator --releases DIR`" + `. Run this with the version that you are signing.
A follower checks the note at each start, so sign again before it expires.`,
		Example: `  twinstep release sign twinstep-*/twinstep --key release.key --out releases`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, binaries []string) error {
			text, err := os.ReadFile(keyFile)
			if err != nil {
				return cli.BadInput(err)
			}
			private, _, _ := strings.Cut(string(text), "\n")
			signer, err := note.NewSigner(strings.TrimSpace(private))
			if err != nil {
				return cli.BadInput(fmt.Errorf("%s is not a file from `twinstep release key`", keyFile))
			}
			if lifetime <= 0 {
				return cli.BadInput(errors.New("--expires must be in the future"))
			}
			for _, binary := range binaries {
				platform, err := signRelease(binary, dir, signer, time.Now().Add(lifetime).UTC())
				if err != nil {
					return cli.BadInput(fmt.Errorf("%s: %w", binary, err))
				}
				a.Out.Line("Signed %s for %s.", identity.Version(), platform)
			}
			return nil
		},
	}
	command.Flags().StringVar(&keyFile, "key", "", "the signing key's `FILE` (required)")
	command.Flags().StringVar(&dir, "out", "", "put the releases in `DIR` (required)")
	command.Flags().Var((*cli.Days)(&lifetime), "expires", "let no worker start them after this long, such as 90d")
	command.MarkFlagRequired("key")
	command.MarkFlagRequired("out")
	return command
}

// signRelease takes only binaries of its own version, since it knows the rules of no other.
func signRelease(path, dir string, signer note.Signer, expires time.Time) (platform string, err error) {
	binary, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	info, err := buildinfo.Read(bytes.NewReader(binary))
	if err != nil || !strings.HasSuffix(info.Main.Path, "/twinstep") {
		return "", errors.New("it is not a binary of twinstep")
	}
	if info.Main.Version != identity.Version() {
		return "", fmt.Errorf("it is version %s, and this is %s: sign with the same version", info.Main.Version, identity.Version())
	}
	built := map[string]string{}
	for _, setting := range info.Settings {
		built[setting.Key] = setting.Value
	}
	platform = built["GOOS"] + "-" + built["GOARCH"]
	// A build from outside git, or with changes, has a version that other builds have too.
	if v := identity.Version(); (v == "(devel)" || strings.HasSuffix(v, "+dirty")) && platform == release.Platform {
		self, _ := os.Executable()
		if own, _ := os.ReadFile(self); !bytes.Equal(own, binary) {
			return "", fmt.Errorf("it is another build than this, and both are called %s: run `release sign` with that binary", v)
		}
	}
	signed, err := release.Release{Platform: platform, Version: identity.Version(), Rules: format.Rules.Version, Expires: expires}.Sign(binary, signer)
	if err = errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
		return "", err
	}
	to := filepath.Join(dir, release.FileName(platform))
	return platform, errors.Join(durable.Replace(to, binary, 0o644), durable.Replace(to+release.NoteSuffix, signed, 0o644))
}
