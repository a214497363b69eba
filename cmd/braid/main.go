// Braid runs one map-reduce job across several distant clusters. This is its
// only program: a node, the client and the lab.
//
// Each verb has a file of its name, which parses its flags and prints its
// results. The work is done by packages client, node, load and lab.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"braid/client"
	"braid/internal/base/host"
	"braid/internal/kernel"
	"braid/internal/kernel/duck"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
)

// The exit codes, which scripts rely on.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitRefused     = 3
	exitCancelled   = 4
	exitUnavailable = 5
	exitInterrupted = 130
)

const about = `Braid runs one map-reduce job across several distant clusters.

Exit codes:
    0  done
    1  the job or the command failed
    2  the command line is wrong
    3  the cluster refused: bad SQL, an unknown name, no permission
    4  the job was cancelled
    5  no answer in time; a change may or may not have been made
  130  interrupted`

// An exitError is an error that knows its exit code.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

func main() {
	kernel.RunChildIfAsked()
	voter.RunChildIfAsked()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal kills
	os.Exit(run(ctx))
}

// allVerbs lists the verbs for the help, in the order in which one needs them.
func allVerbs() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{Use: "braid", Long: about, Version: version(), SilenceErrors: true, SilenceUsage: true}
	section := func(title string, verbs ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, verb := range verbs {
			verb.GroupID = title
		}
		root.AddCommand(verbs...)
	}
	section("Try it on this machine", demoVerb(), labVerb())
	section("Tables", loadVerb(), attachVerb(), detachVerb(), tablesVerb(), declareVerb(), releaseVerb(), sealVerb(), forgoVerb(), retainVerb(), loadsVerb(), revertVerb(), dropVerb())
	section("Jobs", sqlVerb(), submitVerb(), jobsVerb(), statusVerb(), forecastVerb(), waitVerb(), getVerb(), explainVerb(), cancelVerb(), retryVerb(), environmentVerb(), envVerb())
	section("Set a cluster up", initVerb(), inviteVerb(), joinVerb(), nodeVerb(), userVerb(), grantsVerb())
	section("Look after it", doctorVerb(), dashboardVerb(), nodesVerb(), drainVerb(), removeVerb(), lostVerb(), policyVerb(), costVerb(), backupVerb(), restoreVerb())
	return root
}

// version has the release, and on a second line what must be equal on all nodes.
func version() string {
	return host.Release() + "\n" + mesh.VersionWith(duck.Version()).String()
}

// withSubverbs makes a verb of several others. Left to itself, cobra would
// answer a mistyped one with the help and success.
func withSubverbs(cmd *cobra.Command, verbs ...*cobra.Command) *cobra.Command {
	cmd.AddCommand(verbs...)
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(*cobra.Command, []string) error { return cmd.Help() }
	return cmd
}

func run(ctx context.Context) int {
	root, parsed := allVerbs(), false
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), checkSchemes(cmd, args))
		parsed = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return 0
	case !parsed:
		fmt.Fprintf(os.Stderr, "braid: %v\nsee `%s --help`\n", err, cmd.CommandPath())
		return exitUsage
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		return exitInterrupted
	}
	fmt.Fprintln(os.Stderr, "braid:", message(err))
	return exitCode(err)
}

func exitCode(err error) int {
	var exit exitError
	switch {
	case errors.As(err, &exit):
		return exit.code
	case client.IsUnavailable(err), errors.Is(err, client.ErrUnknownOutcome), errors.Is(err, context.DeadlineExceeded):
		return exitUnavailable
	case connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeInternal:
		return exitRefused
	}
	return exitFailed
}

// message is an error without the protocol's name for its code.
func message(err error) string {
	var refusal *connect.Error
	if errors.As(err, &refusal) {
		return strings.Replace(err.Error(), refusal.Error(), refusal.Message(), 1)
	}
	return err.Error()
}

func usageError(format string, args ...any) error {
	return exitError{exitUsage, fmt.Errorf(format, args...)}
}
