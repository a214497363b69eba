package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"braid/internal/base/piece"
	"braid/internal/base/running"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/node"
)

const (
	defaultConfig = "/etc/braid/node.yaml"
	defaultData   = "/var/lib/braid"
)

func nodeVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run a node",
		Long: `Run a node that "braid init" or "braid join" has set up, until it is stopped.
Flags override its configuration file. It logs to standard error; $BRAID_LOG may
give a level and ask for JSON, as in "warn,json". A node that has been removed
from its cluster exits with code 3.`,
		Args: cobra.NoArgs,
	}
	path, flags := nodeFlags(cmd, "")
	// Config.TrustClock says why this is off, and when to turn it on.
	trustClock := cmd.Flags().Bool("trust-clock", false, "let a cluster of one node renew a certificate that has expired")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := node.ReadConfig(*path)
		if err != nil {
			return err
		}
		c.Address, c.WideAddress = cmp.Or(flags.Address, c.Address), cmp.Or(flags.WideAddress, c.WideAddress)
		c.Listen, c.Data = cmp.Or(flags.Listen, c.Listen), cmp.Or(flags.Data, c.Data)
		c.Rack, c.TrustClock = cmp.Or(flags.Rack, c.Rack), *trustClock
		c.Slots, c.Memory = cmp.Or(flags.Slots, c.Slots), cmp.Or(flags.Memory, c.Memory)
		if err := startLog(os.Getenv("BRAID_LOG"), c.Name); err != nil {
			return err
		}
		if err = node.Run(cmd.Context(), c); errors.Is(err, mesh.ErrRemoved) {
			return exitError{exitRefused, err}
		} else if errors.Is(err, voter.ErrRestoredAgain) && cmd.Context().Err() == nil {
			return startAfresh(err)
		}
		return err
	}
	return cmd
}

// startAfresh replaces this process with a new run of the same command, so that it needs no supervisor.
func startAfresh(why error) error {
	slog.Warn("this node starts afresh", "why", why)
	program, err := running.Program()
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	return fmt.Errorf("%w, and it could not restart itself (%w): start it again", why, err)
}

// startLog takes a level, a format, or both: "debug,json".
func startLog(setting string, self piece.Node) error {
	var level slog.Level
	options := &slog.HandlerOptions{Level: &level}
	log := slog.New(slog.NewTextHandler(os.Stderr, options))
	for word := range strings.SplitSeq(setting, ",") {
		if word == "json" { // lines of many nodes get mixed where JSON goes
			log = slog.New(slog.NewJSONHandler(os.Stderr, options)).With("self", self)
		} else if word != "" && level.UnmarshalText([]byte(word)) != nil {
			return usageError("$BRAID_LOG: %q is none of debug, info, warn, error and json", word)
		}
	}
	slog.SetDefault(log)
	return nil
}

// nodeFlags are the flags of the verbs that run a node or set one up.
func nodeFlags(cmd *cobra.Command, data string) (path *string, c *node.Config) {
	c, flags := new(node.Config), cmd.Flags()
	path = flags.String("config", defaultConfig, "the node's configuration file; its certificates are beside it")
	flags.StringVar(&c.Address, "address", "", "the HOST:PORT that other nodes and clients dial")
	flags.StringVar(&c.WideAddress, "wide-address", "", "the HOST:PORT that other sites dial, if that differs")
	flags.StringVar(&c.Listen, "listen", "", "the HOST:PORT to bind, if not the address")
	flags.StringVar(&c.Data, "data", data, "the folder for splits, outputs and the ledger")
	flags.StringVar(&c.Rack, "rack", "", "a name shared by the machines that can fail together; a file's copies avoid sharing one")
	flags.IntVar(&c.Slots, "slots", 0, "how many tasks run at once (default one a core, if the memory allows)")
	flags.Var(&c.Memory, "memory", "memory for all tasks together, such as 32GiB (default 2GiB a slot, within the machine's and the cgroup's limits)")
	return path, c
}

// withSetup gives a verb the flags that describe a new node, and runs it with their values.
func withSetup(cmd *cobra.Command, run func(path string, c node.Config, args []string) error) *cobra.Command {
	path, c := nodeFlags(cmd, defaultData)
	cmd.Flags().StringVar((*string)(&c.Name), "name", "", "the node's SITE/NAME, which can never change")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("name"), cmd.MarkFlagRequired("address")))
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		if c.Data, err = filepath.Abs(c.Data); err != nil {
			return err
		}
		return run(*path, *c, args)
	}
	return cmd
}

// startHint says how to start the node whose configuration is at the path.
func startHint(path string) string {
	if path == defaultConfig {
		return "  systemctl enable --now braid    # or: braid node"
	}
	return "  braid node --config " + path
}
