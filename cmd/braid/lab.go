package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab"
	"braid/internal/lab/cluster"
	"braid/internal/lab/network"
	"braid/internal/lab/scenario"
)

func labVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lab",
		Short: "Run a whole cluster on this machine, over emulated wide-area links",
		Long: `Run a whole cluster on this machine: a process for each node, a network
namespace for each site, and real rates and delays between them. A scenario
folder says what to run; see bench/scenario.md. Shaping the links takes root.`,
	}
	return withSubverbs(cmd, labRunVerb(), labGuestVerb(), labUpVerb(), labEventVerb(), labExecVerb(), labDownVerb(), labChaosVerb(), labPredictVerb(),
		labNinetiethVerb(), labSpreadVerb(), labPlayVerb(), labGetVerb())
}

func labRunVerb() *cobra.Command {
	var o lab.Options
	cmd := &cobra.Command{
		Use:   "run DIR --out OUT",
		Short: "Play a scenario's night, and save its outputs and a report",
		Long: `Start the scenario's cluster, load its data, play its jobs and events, lose one
site, and fetch the outputs. OUT gets results/, logs/ and report.json.

The exit code is 0 if the night was played and each finished output was fetched,
however the jobs ended.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Read(args[0])
			if err != nil {
				return err
			}
			if o.Program, err = os.Executable(); err != nil {
				return err
			}
			report, err := lab.Run(cmd.Context(), s, o)
			if report != nil {
				fmt.Println(summary(report))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&o.Out, "out", "", "the folder for results and the report")
	cmd.Flags().StringVar(&o.Placement, "placement", "", "how every job's reducers are chosen, as for submit")
	cmd.Flags().DurationVar(&o.Timeout, "timeout", time.Hour, "end the night this long after time 0")
	cmd.Flags().IntVar(&o.EarlierNights, "earlier-nights", 0, "first run all the jobs so many times, keep those outputs, and count how many the faults have copied again")
	cmd.Flags().DurationVar(&o.ForecastEvery, "forecast-every", 0, "note the expected end of the night in the report this often")
	cmd.MarkFlagRequired("out")
	return cmd
}

func summary(report *lab.Report) string {
	var finished int
	var makespan float64
	var bytes int64
	for _, job := range report.Jobs {
		if makespan = max(makespan, job.EndedS); job.State == "finished" {
			finished++
		}
	}
	for _, link := range report.Links {
		bytes += link.Bytes
	}
	return fmt.Sprintf("%d of %s finished in %.1f s, with %s on the links and %.0f s of CPU",
		finished, count(len(report.Jobs), "job"), makespan, size(bytes), report.CPUS)
}

const defaultLab = "lab"

func addLabName(cmd *cobra.Command) *string {
	return cmd.Flags().String("name", cmp.Or(os.Getenv("BRAID_LAB"), defaultLab), "which lab, if several are up; $BRAID_LAB sets it too")
}

func labUpVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up DIR",
		Short: "Start a scenario's cluster and load its data, to try things by hand",
		Args:  cobra.ExactArgs(1),
	}
	name := addLabName(cmd)
	// This runs a lab without root. It is off because the links then have no rate or delay and cannot be cut, so turn
	// it on only where they do not matter. The gain was not measured. See journal/lab-network.md.
	unshaped := cmd.Flags().Bool("unshaped", false, "run on loopback, which needs no root")
	foreground := cmd.Flags().Bool("foreground", false, "stay until the lab is down")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		program, err := os.Executable()
		if err != nil {
			return err
		}
		if !*foreground {
			return inBackground(cmd, program)
		}
		s, err := scenario.Read(args[0])
		if err != nil {
			return err
		}
		config := cluster.Config{Sites: s.Sites, Program: program, Programs: true}
		if !*unshaped {
			config.Links = s.Links
		}
		return lab.Serve(cmd.Context(), *name, s, config, func(logs string) {
			fmt.Printf("%s; its logs are in %s\nnext: `braid lab exec %s -- braid tables`\n", labIsUp, logs, s.Sites[0].Name)
			if os.Getenv(detachedEnv) != "" {
				letGo(filepath.Join(logs, "lab.log"))
			}
		})
	}
	return cmd
}

const (
	labIsUp     = "the lab is up"
	detachedEnv = "BRAID_LAB_DETACHED"
)

// inBackground runs this command again in a session of its own, and passes on what
// it prints until it lets go.
func inBackground(cmd *cobra.Command, program string) error {
	child := exec.CommandContext(cmd.Context(), program, append(os.Args[1:], "--foreground")...)
	child.Env = append(os.Environ(), detachedEnv+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	printed, err := child.StdoutPipe()
	if err != nil {
		return err
	}
	child.Stderr = child.Stdout
	if err := child.Start(); err != nil {
		return err
	}
	var all strings.Builder
	if _, err := io.Copy(io.MultiWriter(os.Stderr, &all), printed); err != nil {
		return err
	}
	if !strings.Contains(all.String(), labIsUp) {
		return fmt.Errorf("the lab did not come up: %w", child.Wait())
	}
	return nil
}

// letGo turns this process's output from its starter to a file.
func letGo(path string) {
	if log, err := os.Create(path); err == nil {
		defer log.Close()
		syscall.Dup3(int(log.Fd()), syscall.Stdout, 0)
		syscall.Dup3(int(log.Fd()), syscall.Stderr, 0)
	}
}

// withLab runs a verb against the lab that is up.
func withLab(cmd *cobra.Command, run func(lab.Remote, []string) error) *cobra.Command {
	name := addLabName(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		remote, err := lab.Connect(*name)
		if err != nil {
			return err
		}
		defer remote.Close()
		return run(remote, args)
	}
	return cmd
}

func labEventVerb() *cobra.Command {
	return withLab(&cobra.Command{
		Use:   "event EVENT",
		Short: "Make one of a scenario's events happen now",
		Example: `  braid lab event 'cut: lagos, for: 30s'
  braid lab event 'link: [hamburg, osaka], mbps: 200'
  braid lab event 'wipe: hamburg/2, for: 5s'`,
		Args: cobra.ExactArgs(1),
	}, func(remote lab.Remote, args []string) error { return remote.Event(args[0]) })
}

func labExecVerb() *cobra.Command {
	return withLab(&cobra.Command{
		Use:     "exec SITE -- COMMAND...",
		Short:   "Run a command inside a site's network, with the client pointed at it",
		Example: `  braid lab exec osaka -- braid sql 'SELECT count(*) FROM scans'`,
		Args:    cobra.MinimumNArgs(2),
	}, func(remote lab.Remote, args []string) error {
		door, err := remote.Door(piece.Site(args[0]))
		if err != nil {
			return err
		}
		if door.Namespace != "" && len(args) > 2 && args[1] == "braid" && args[2] == "dashboard" {
			return showLabDashboard(door, args[3:])
		}
		self, err := os.Executable()
		if err != nil {
			return err
		}
		os.Setenv(client.ProfileEnv, door.Profile)
		os.Setenv("PATH", filepath.Dir(self)+":"+os.Getenv("PATH"))
		program, err := exec.LookPath(args[1])
		if err != nil {
			return err
		}
		become := func() error { return syscall.Exec(program, args[1:], os.Environ()) }
		if door.Namespace == "" {
			return become()
		}
		return network.Enter(door.Namespace, become)
	})
}

func labDownVerb() *cobra.Command {
	return withLab(&cobra.Command{
		Use:   "down",
		Short: "Stop the lab, and remove all that it made",
		Args:  cobra.NoArgs,
	}, func(remote lab.Remote, _ []string) error { return remote.Down() })
}
