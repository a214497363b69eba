package membership_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
	"braid/internal/lab/network"
	"braid/internal/lab/scenario"
)

// An operator has the braid command and nothing else. Each site is a network of
// its own, in which private nodes bind only loopback, so no other site can reach them.
type operator struct {
	*testing.T
	program string
	dir     string
	net     *network.Network
	ports   int
	exits   map[piece.Node]chan int
	stops   map[piece.Node]func()
}

func newOperator(t *testing.T, siteCount int) *operator {
	sites := labtest.Sites(siteCount, 1)
	n, err := network.Start(sites, scenario.FullMesh(sites, 100, 20))
	if errors.Is(err, network.ErrNotPermitted) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	o := &operator{T: t, program: labtest.Program(t), dir: t.TempDir(), net: n, exits: map[piece.Node]chan int{}, stops: map[piece.Node]func(){}}
	t.Cleanup(func() { labtest.ReviewLogs(t, filepath.Join(o.dir, "logs")) })
	return o
}

func (o *operator) must(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func (o *operator) command(ctx context.Context, site piece.Site, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, o.program, args...)
	cmd.Dir = o.dir
	cmd.Env = append(append(os.Environ(), labtest.Env...), "BRAID_PROFILE="+string(site)+".yaml")
	return cmd
}

// try runs a command line at a site, with that site's profile.
func (o *operator) try(site piece.Site, line string, more ...string) (string, error) {
	ctx, cancel := context.WithTimeout(o.Context(), labtest.Patience)
	defer cancel()
	var out, complaint bytes.Buffer
	cmd := o.command(ctx, site, append(strings.Fields(line), more...)...)
	cmd.Stdout, cmd.Stderr = &out, &complaint
	if err := o.net.Within(site, cmd.Run); err != nil {
		return out.String(), fmt.Errorf("braid %s: %w: %s", line, err, &complaint)
	}
	return out.String(), nil
}

func (o *operator) do(site piece.Site, line string, more ...string) string {
	o.Helper()
	out, err := o.try(site, line, more...)
	o.must(err)
	return out
}

func (o *operator) refused(site piece.Site, line, why string) {
	o.Helper()
	if _, err := o.try(site, line); err == nil || !strings.Contains(err.Error(), why) {
		o.Fatalf("braid %s: got %v, want %q", line, err, why)
	}
}

// flags describe a new machine.
func (o *operator) flags(node piece.Node, private bool) string {
	o.ports++
	host := o.net.Addr(node.Site()).String()
	flags := fmt.Sprintf(" --name %s --config %[1]s/node.yaml --data %[1]s/data --slots 1", node)
	if private {
		host, flags = "127.0.0.1", flags+" --private"
	}
	return fmt.Sprintf("%s --address %s:%d", flags, host, 7400+o.ports)
}

// joinLine picks the start of the printed join command.
func joinLine(out string) string { return regexp.MustCompile(`join \S+ --token \S+`).FindString(out) }

func (o *operator) init(node piece.Node) (join string) {
	join = joinLine(o.do(node.Site(), "init"+o.flags(node, false)))
	o.start(node)
	o.await(node.Site(), "nodes", string(node)+".*voter")
	return join
}

func (o *operator) join(line string, node piece.Node, private bool) {
	o.Helper()
	o.do(node.Site(), line+o.flags(node, private))
	o.start(node)
}

func (o *operator) start(node piece.Node, flags ...string) {
	path := filepath.Join(o.dir, "logs", string(node)+".log")
	o.must(os.MkdirAll(filepath.Dir(path), 0o700))
	log, err := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	o.must(err)
	defer log.Close()
	cmd := o.command(context.Background(), node.Site(), append([]string{"node", "--config", string(node) + "/node.yaml"}, flags...)...)
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Setpgid: true}
	o.must(o.net.Within(node.Site(), cmd.Start))
	exit := make(chan int, 1)
	go func() {
		_ = cmd.Wait()
		exit <- cmd.ProcessState.ExitCode()
		close(exit)
	}()
	o.exits[node], o.stops[node] = exit, func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // it may have ended
		<-exit
	}
	o.Cleanup(o.stops[node])
}

func (o *operator) awaitExit(node piece.Node, want int) {
	o.Helper()
	labtest.Eventually(o, func() error {
		if len(o.exits[node]) == 0 {
			return fmt.Errorf("%s still runs", node)
		}
		return nil
	})
	if got := <-o.exits[node]; got != want {
		o.Fatalf("%s exited with %d, want %d", node, got, want)
	}
}

// await repeats a command until what it prints matches.
func (o *operator) await(site piece.Site, line, pattern string) {
	o.Helper()
	labtest.Eventually(o, func() error {
		out, err := o.try(site, line)
		if err == nil && !regexp.MustCompile(pattern).MatchString(out) {
			err = fmt.Errorf("braid %s printed %q, want %q", line, out, pattern)
		}
		return err
	})
}

func (o *operator) load(site piece.Site, rows string) {
	o.Helper()
	file := filepath.Join(o.TempDir(), "rows.csv")
	o.must(os.WriteFile(file, []byte("k,v\n"+rows), 0o600))
	o.do(site, "load t", file)
}

func (o *operator) checkSums(site piece.Site, want string) {
	o.Helper()
	if got := o.do(site, "sql", "SELECT k, sum(v) AS s FROM t GROUP BY k ORDER BY k"); got != "k,s\n"+want {
		o.Fatalf("got %q, want %q", got, want)
	}
}
