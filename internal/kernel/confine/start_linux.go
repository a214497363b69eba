package confine

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"braid/internal/base/running"
	"braid/internal/kernel/proctree"
)

const (
	childVariable = "BRAID_CONFINE"
	// nobody is who a command runs as, where the node may be anyone but itself.
	nobody = 65534
	// This pipe has a line once the node traces the keeper, and ends when the command has.
	releaseFD = 3
	// The child reads its Box from this socket, and writes there why it gave up.
	controlFD = 4
)

func (w *watch) run(read func(io.Reader) error) error {
	// The child is killed when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	control, theirs := os.NewFile(uintptr(pair[0]), "control"), os.NewFile(uintptr(pair[1]), "control")
	defer control.Close()
	defer theirs.Close()
	awaited, release, err := os.Pipe()
	if err != nil {
		return err
	}
	defer awaited.Close()
	defer release.Close()
	cmd, stdout, stderr, err := w.start(true, awaited, theirs)
	if err != nil {
		cmd, stdout, stderr, err = w.start(false, awaited, theirs)
	}
	if theirs.Close(); err != nil {
		return fmt.Errorf("%w: %w; allow it user namespaces", ErrUnavailable, err)
	}
	w.kill = func() { _ = cmd.Process.Kill() } // as the first of its namespace, it takes all with it
	w.pid = cmd.Process.Pid
	_ = gob.NewEncoder(control).Encode(w.Box) // a child that cannot read this says so
	if complaint, _ := io.ReadAll(control); len(complaint) > 0 {
		w.condemn(fmt.Errorf("%w: %s", ErrUnavailable, complaint))
	}
	// This outlasts the command. It is nil if the child has given up.
	folder, _ := os.Open(fmt.Sprintf("/proc/%d/root%s", cmd.Process.Pid, workDir))
	defer folder.Close()
	return w.follow(cmd, folder, stdout, stderr, func(lines io.Reader) error {
		defer release.Close()
		return w.readTraced(cmd.Process.Pid, folder, release, func() error { return read(lines) })
	})
}

// readTraced lets the command begin once it is traced, and returns when it has ended.
func (w *watch) readTraced(keeper int, folder, release *os.File, read func() error) error {
	processes, err := trace(keeper, func(failure error) {
		w.checkFolder(folder) // if that is full, it is the cause
		w.condemn(failure)
	})
	if err != nil {
		return fmt.Errorf("%w: watch their exit statuses: %w; allow it to use ptrace on its own children", ErrUnavailable, err)
	}
	if _, err := fmt.Fprintln(release); err != nil {
		return err
	}
	if err := read(); err != nil {
		return err
	}
	w.outputEnded.Store(true)
	processes.awaitEnd() // one may close its output, and fail after that
	return nil
}

func (w *watch) start(asNobody bool, files ...*os.File) (cmd *exec.Cmd, stdout, stderr io.Reader, err error) {
	users, groups := []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}, []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	if asNobody {
		other := syscall.SysProcIDMap{ContainerID: nobody, HostID: nobody, Size: 1}
		users, groups = append(users, other), append(groups, other)
	}
	cmd = running.Child(context.Background(), fmt.Sprint(childVariable, "=", asNobody))
	cmd.Stdin, cmd.ExtraFiles = w.stdin, files
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWNET | unix.CLONE_NEWPID |
			unix.CLONE_NEWIPC | unix.CLONE_NEWUTS | unix.CLONE_NEWCGROUP,
		UidMappings: users, GidMappings: groups, GidMappingsEnableSetgroups: asNobody,
		// A group of its own keeps signals apart, and it has no way to open a terminal. It gets no session
		// of its own, since Linux may share processors by session: each command would weigh as much as its whole node.
		Setpgid: true,
		// The child asks for this again once it has changed its user, but it may be paused before it gets that far.
		Pdeathsig: syscall.SIGKILL,
	}
	if stdout, err = cmd.StdoutPipe(); err != nil {
		return nil, nil, nil, err
	}
	if stderr, err = cmd.StderrPipe(); err != nil {
		return nil, nil, nil, err
	}
	return cmd, stdout, stderr, cmd.Start()
}

func (w *watch) follow(cmd *exec.Cmd, folder *os.File, stdout, stderr io.Reader, read func(io.Reader) error) error {
	done, kept := make(chan struct{}), make(chan struct{})
	defer close(done)
	go w.patrol(time.Tick(patrolEvery), func() int64 { return proctree.Memory(cmd.Process.Pid) }, func() { w.checkFolder(folder) }, done)
	go func() {
		defer close(kept)
		_, _ = io.Copy(writerFunc(w.keep), stderr)
	}()
	if err := read(io.TeeReader(stdout, writerFunc(w.count))); err != nil {
		w.condemn(err)
	}
	<-kept
	err := cmd.Wait()
	w.checkFolder(folder)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = &Failure{Reason: "ended with " + exit.String()}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.verdict != nil {
		return w.verdict
	}
	return err
}

// queued is how many bytes wait in a pipe.
func queued(pipe *os.File) (bytes int64) {
	if conn, err := pipe.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { // fails once the run is over
			n, _ := unix.IoctlGetUint32(int(fd), unix.TIOCINQ) // FIONREAD, which no pipe refuses
			bytes = int64(n)
		})
	}
	return bytes
}

// checkFolder condemns a command whose files have taken all their room. Left to
// itself, it might go on failing to write for ever, or end well with rows missing.
func (w *watch) checkFolder(folder *os.File) {
	conn, err := folder.SyscallConn()
	if err != nil {
		return
	}
	_ = conn.Control(func(fd uintptr) { // fails once the run is over
		var disk unix.Statfs_t
		if unix.Fstatfs(int(fd), &disk) == nil && (disk.Bavail == 0 || disk.Ffree == 0) {
			w.condemn(&Failure{Reason: fmt.Sprintf("filled its folder, which holds %d MiB in up to %d files (that is half of a slot's memory, which an operator can raise)", w.Memory>>20, disk.Files)})
		}
	})
}
