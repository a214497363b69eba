package confine

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"golang.org/x/sys/unix"
)

func TestMain(m *testing.M) {
	RunChildIfAsked()
	m.Run()
}

func run(t *testing.T, b Box) (string, error) {
	t.Helper()
	needSandbox(t)
	stdin, err := os.Open("confine.go")
	if err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	b.Memory, b.Output = 64<<20, 1<<20
	if b.Patience == 0 {
		b.Patience = time.Hour
	}
	var out strings.Builder
	err = b.Run(stdin, func(stdout io.Reader) error {
		_, err := io.Copy(&out, stdout)
		return err
	})
	return out.String(), err
}

// unavailable says why this machine allows no sandbox. It does not ask the code under test, whose mistakes would then skip all tests.
var unavailable = sync.OnceValue(func() error {
	runtime.LockOSThread() // a tracer is a thread
	defer runtime.UnlockOSThread()
	cmd := exec.Command("/bin/bash", "-c", ":")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNET | unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNS, Ptrace: true,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
	return nil
})

func needSandbox(t *testing.T) {
	t.Helper()
	if err := unavailable(); err != nil {
		t.Skip("this machine lacks user namespaces, ptrace or bash:", err)
	}
}

func TestCommandHasItsFilesAndInput(t *testing.T) {
	files := map[string][]byte{"first": []byte("#!/bin/sh\nhead -c 10 /dev/stdin > /tmp/x; cat /tmp/x ../job/a/b > /dev/stdout"), "../a/b": []byte("!")}
	if out, err := run(t, Box{Command: "./first # a comment", Files: files}); out != "// Package!" || err != nil {
		t.Errorf("got %q, %v", out, err)
	}
}

func TestCommandRunsAsItsWriterMeantIt(t *testing.T) {
	files := map[string][]byte{"sum": []byte("#!/bin/sh\necho mine")}
	for command, want := range map[string]string{"sum": "mine\n", "yes | head -1": "y\n", `echo {a,b}'\t'`: "{a,b}\t\n"} {
		if out, err := run(t, Box{Command: command, Files: files}); out != want || err != nil {
			t.Errorf("%s: got %q, %v", command, out, err)
		}
	}
}

func TestANodeWithoutBashRefusesCommands(t *testing.T) {
	needSandbox(t)
	if err := Probe([]string{"/bin"}); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "install /bin/bash") {
		t.Errorf("got %v", err)
	}
}

// A filter cannot be taken off again, so this test sets it in a process of its own.
func TestANodeThatMayNotTraceRefusesCommands(t *testing.T) {
	needSandbox(t)
	const role = "BRAID_TEST_WITHOUT_PTRACE"
	if os.Getenv(role) == "" {
		again := exec.Command("/proc/self/exe", "-test.run", "^"+t.Name()+"$")
		again.Env = append(os.Environ(), role+"=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	policy := seccomp.Policy{DefaultAction: seccomp.ActionAllow, Syscalls: []seccomp.SyscallGroup{{Action: seccomp.ActionErrno, Names: []string{"ptrace"}}}}
	if err := seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: policy}); err != nil {
		t.Fatal(err)
	}
	if out, err := run(t, Box{Command: "echo ran"}); out != "" || !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "ptrace") {
		t.Errorf("got %q, %v", out, err)
	}
}

func TestCommandCannotReachOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	here, _ := os.Getwd()
	t.Setenv("SECRET", "1")
	for _, attempt := range []string{
		"cat " + here + "/confine.go", "cat /etc/passwd", "test -e /dev/tty", "cat /../../etc/passwd", "cat /proc/1/root/etc/passwd", "ls /usr/share/*",
		"touch /usr/braid-test", "mount -o remount,rw /usr", "chroot / true", "unshare -U true", "cat /proc/sys/kernel/hostname",
		fmt.Sprintf("kill -0 %d", os.Getpid()), "test -n \"$SECRET\"", "test -e /dev/fd/3", "grep 'CapEff.*[1-9]' /proc/self/status",
		fmt.Sprintf("bash -c 'echo > /dev/tcp/127.0.0.1/%d'", listener.Addr().(*net.TCPAddr).Port),
	} {
		script := map[string][]byte{"attempt": []byte("if " + attempt + "; then echo reached; else echo refused; fi")}
		if out, err := run(t, Box{Command: "unchecked bash attempt", Files: script, Hidden: []string{"/usr/share"}}); out != "refused\n" {
			t.Errorf("%s: got %q, %v", attempt, out, err)
		}
	}
}

func TestANewSessionEscapesNoLimit(t *testing.T) {
	for command, want := range map[string]string{
		"setsid -f sh -c 'sleep 0.2; echo late'":                                          "late\n",
		"setsid -f sleep 1000 > /dev/null; echo left":                                     "left\n",
		"setsid -f perl -e '$x = q(x) x 50_000_000; $y = $x . 1; sleep 1000'; sleep 1000": "took more than 64 MiB",
		"setsid -f sh -c 'sh -c \"exit 3\" | cat'":                                        "exit status 3",
	} {
		if out, err := run(t, Box{Command: command}); !strings.Contains(fmt.Sprint(out, err), want) {
			t.Errorf("%s: got %q, %v", command, out, err)
		}
	}
}

func TestCommandCannotHideItsMemory(t *testing.T) {
	// Shared memory stays when its pages leave the resident set, or when all but one of them is unmapped.
	forget, unmap := fmt.Sprint(unix.SYS_MADVISE, ", $at, $size, ", unix.MADV_DONTNEED), fmt.Sprint(unix.SYS_MUNMAP, ", $at, $size - 4096")
	anonymous, ofZero := fmt.Sprint(unix.MAP_SHARED|unix.MAP_ANONYMOUS, ", -1"), fmt.Sprint(unix.MAP_SHARED, ", fileno(ZERO)")
	for _, way := range [][2]string{{anonymous, forget}, {anonymous, unmap}, {ofZero, forget}} {
		script := fmt.Sprintf(`$size = 1 << 20; open ZERO, "+<", "/dev/zero"; for (1..300) {
			$at = syscall(%d, 0, $size, 3, %s, 0); $at != -1 or die "no memory: $!";
			syscall(%d, fileno(ZERO), $at, $size); syscall(%s) } sleep 1`, unix.SYS_MMAP, way[0], unix.SYS_READ, way[1])
		if _, err := run(t, Box{Command: "perl -e '" + script + "'"}); err == nil || !strings.Contains(err.Error(), "memory") {
			t.Errorf("with the calls %s: got %v", way, err)
		}
	}
}

func TestBadCommandIsStoppedWithItsReason(t *testing.T) {
	for want, b := range map[string]Box{
		"exit status 3; its standard error ends:\noh no": {Command: "echo oh no >&2; exit 3"},
		"exit status 139":                  {Command: "sh -c 'kill -SEGV $$'"},
		"exit status 4":                    {Command: "sh -c 'exit 4' | cat"},
		"No such file":                     {Command: "./missing"},
		"neither read nor wrote for 200ms": {Command: "sleep 1000 & exec >&- 2>&-; sleep 1000", Patience: 200 * time.Millisecond},
		"wrote more than 1 MiB":            {Command: "yes"},
		"filled its folder":                {Command: "while :; do cat /dev/zero >> log; done 2> /dev/null"},
		"which holds 64 MiB":               {Command: "head -c 40000000 /dev/zero > a; head -c 40000000 /dev/zero > b; rm a b"},
		"out of all proportion":            {Command: "yes >&2"},
		"took more than 64 MiB":            {Command: "for i in 1 2 3 4; do (head -c 30000000 /dev/zero; sleep 1000) | tail -c 30000000 & done; wait"},
	} {
		_, err := run(t, b)
		if _, own := errors.AsType[*Failure](err); !own || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %.200v, want %s", b.Command, err, want)
		}
	}
}

// The first two held four times a command's memory unseen, before there was a filter.
func TestCallsThatGetRoundTheBoxAreAbsent(t *testing.T) {
	if _, err := os.Stat("/usr/bin/perl"); err != nil {
		t.Skip("it takes perl to make a bare system call:", err)
	}
	for call, absent := range map[string]bool{
		fmt.Sprint(unix.SYS_MEMFD_CREATE, ", $name, 0"):                 true,
		fmt.Sprint(unix.SYS_SHMGET, ", 0, 4096, 0600"):                  true,
		fmt.Sprint(unix.SYS_KEYCTL, ", 0, -3, 0"):                       true,
		fmt.Sprint(unix.SYS_SOCKET, ",", unix.AF_VSOCK, ", 1, 0"):       true,
		fmt.Sprint(unix.SYS_SOCKET, ",", unix.AF_ALG, ", 5, 0"):         true,
		fmt.Sprint(unix.SYS_SOCKET, ",", 1<<32|unix.AF_VSOCK, ", 1, 0"): true, // the kernel reads only the low half
		fmt.Sprint(unix.SYS_PTRACE, ", 0, 0, 0, 0"):                     true,
		fmt.Sprint(unix.SYS_BPF, ", 0, 0, 0"):                           true,
		fmt.Sprint(unix.SYS_PERF_EVENT_OPEN, ", 0, 0, 0, 0, 0"):         true,
		fmt.Sprint(unix.SYS_USERFAULTFD, ", 1"):                         true,
		fmt.Sprint(unix.SYS_IO_URING_SETUP, ", 1, 0"):                   true,
		fmt.Sprint(unix.SYS_GETPID):                                     false,
		fmt.Sprint(unix.SYS_WRITEV, ", 1, 0, 0"):                        false,
		fmt.Sprint(unix.SYS_SOCKET, ",", unix.AF_UNIX, ", 1, 0"):        false,
	} {
		out, err := run(t, Box{Command: `perl -e '$name = "x"; print syscall(` + call + `) < 0 ? $! + 0 : 0'`})
		if err != nil || (out == fmt.Sprint(int(unix.ENOSYS))) != absent {
			t.Errorf("call %s gives the error number %s, %v", call, out, err)
		}
	}
}

// The signal that ends a command with its node is not sent if the node died before it was asked for.
func TestACommandWhoseNodeDiedAsItStartedDoesNotRun(t *testing.T) {
	needSandbox(t)
	for _, died := range []bool{false, true} {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		control, theirs := os.NewFile(uintptr(pair[0]), "control"), os.NewFile(uintptr(pair[1]), "control")
		defer control.Close()
		defer theirs.Close()
		empty, err := os.Open(os.DevNull)
		if err != nil {
			t.Fatal(err)
		}
		defer empty.Close()
		awaited, release, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer awaited.Close()
		fmt.Fprintln(release) // as the node does once it traces the keeper
		release.Close()
		box := Box{Command: "echo ran", Memory: 64 << 20}
		if err := gob.NewEncoder(control).Encode(box); err != nil {
			t.Fatal(err)
		}
		if died {
			control.Close()
		}
		cmd, stdout, _, err := (&watch{stdin: empty}).start(false, awaited, theirs)
		if err != nil {
			t.Fatal(err)
		}
		out, _ := io.ReadAll(stdout)
		if err := cmd.Wait(); (string(out) == "ran\n") == died {
			t.Errorf("node died: %v; the command wrote %q and ended with %v", died, out, err)
		}
	}
}

func TestACommandThatIsPausedAsItStartsDiesWithItsParent(t *testing.T) {
	needSandbox(t)
	unwritten, order, err := os.Pipe() // the child waits for its order, and so has asked for no signal itself
	if err != nil {
		t.Fatal(err)
	}
	defer unwritten.Close()
	defer order.Close()
	var cmd *exec.Cmd
	onAThreadThatEnds(func() {
		if cmd, _, _, err = (&watch{stdin: unwritten}).start(false, unwritten, unwritten); err == nil {
			err = cmd.Process.Signal(unix.SIGSTOP)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	cleanUp := time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() })
	if _ = cmd.Wait(); !cleanUp.Stop() {
		t.Error("the command outlived the thread that started it")
	}
}

func onAThreadThatEnds(do func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			do()
			return
		}
		defer runtime.UnlockOSThread()
		onAThreadThatEnds(do) // Go never ends the first thread
	}()
	<-done
}

func TestAHiddenFileOrFolderIsEmptyAndTheBoxKeepsItsOwn(t *testing.T) {
	const command = "echo own > /tmp/own; cat /tmp/own; wc -c < /usr/bin/tac; ls /usr/share | wc -l"
	hidden := []string{"/usr/bin/tac", "/usr/share", "/usr/share/doc", "/tmp", "/absent"}
	if out, err := run(t, Box{Command: command, Hidden: hidden}); out != "own\n0\n0\n" {
		t.Errorf("it printed %q: %v", out, err)
	}
}
