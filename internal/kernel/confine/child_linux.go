package confine

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// The new root is built over this folder, in the child's own mount namespace.
	staging = "/tmp"
	inner   = "/box"
	// maxProcesses counts threads too. It is for fork bombs, not for runtimes.
	maxProcesses = 512
)

var (
	devices = []string{"/dev/null", "/dev/random", "/dev/urandom"}
	// The job's own files come first, or one that is called sum or join would never run.
	// A fixed hash seed keeps Python's sets in one order from run to run.
	environment = []string{
		"PATH=" + workDir + ":/usr/local/bin:/usr/bin:/bin:" + filepath.Dir(unchecked),
		"HOME=" + workDir, "LANG=C.UTF-8", "TZ=UTC", "PYTHONHASHSEED=0", "GOMAXPROCS=2",
	}
)

// RunChildIfAsked confines this process and becomes the command, if Run started
// it. Otherwise it does nothing.
func RunChildIfAsked() {
	asNobody, ok := os.LookupEnv(childVariable)
	if !ok {
		return
	}
	runtime.LockOSThread() // privileges belong to a thread
	control := os.NewFile(controlFD, "control")
	fmt.Fprint(control, become(control, asNobody == "true"))
	os.Exit(1)
}

// become returns only if it fails.
func become(control *os.File, asNobody bool) error {
	var b Box
	if err := gob.NewDecoder(control).Decode(&b); err != nil {
		return err
	}
	for _, step := range []struct {
		name string
		do   func() error
	}{
		{"close the node's files", func() error { return unix.CloseRange(controlFD, math.MaxInt32, unix.CLOSE_RANGE_CLOEXEC) }},
		{"build its root", b.buildRoot},
		{"enter its root", enterRoot},
		{"give it bash as sh", replaceSh},
		{"drop privileges", func() error { return dropPrivileges(asNobody) }},
		{"tie its life to the node's", dieWithParent},
		{"set limits", b.setLimits},
		{"filter its system calls", filterCalls},
	} {
		if err := step.do(); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	// Other shells give some command lines another meaning, so a job's answer would depend on the node.
	if !exists("/bin/bash") {
		return errors.New("it has no bash to run their command lines; install /bin/bash")
	}
	return unix.Exec("/bin/bash", []string{"bash", "--norc", "-c", keeper, "bash", b.Command}, environment)
}

// keeper is the first process of the namespace, whose end kills all the others. It waits until it is traced, and runs its argument.
// It then stays until the command has ended, so that a process which outlives the shell loses no lines.
var keeper = fmt.Sprintf(`read -r nothing <&%[1]d || exit
%[2]s -c "$1" %[1]d<&-
status=$?
exec >&-
read -r nothing <&%[1]d
exit $status`, releaseFD, "BASH_ENV="+commandSetup+" "+bashAsSh)

func (b *Box) buildRoot() error {
	const root = staging + inner
	unix.Umask(0)
	err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
	if err != nil {
		return err
	}
	shown := map[string]int{}
	for at, dir := range b.Shown { // now, since one may lie under the staging folder
		if shown[at], err = unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC); err != nil {
			return fmt.Errorf("open %s: %w", dir, err)
		}
	}
	if err := unix.Mount("tmpfs", staging, "tmpfs", unix.MS_NOSUID, fmt.Sprint("nr_inodes=20k,size=", b.Memory)); err != nil {
		return err
	}
	for _, dir := range []string{workDir, "/tmp", "/proc", "/dev/shm", filepath.Dir(unchecked)} {
		err = errors.Join(err, os.MkdirAll(root+dir, 0o777))
	}
	for _, path := range slices.Concat(software, javaSettings(), devices) {
		err = errors.Join(err, show(path, root+path))
	}
	for at, tree := range shown {
		err = errors.Join(err, os.MkdirAll(root+at, 0o755), unix.MoveMount(tree, "", unix.AT_FDCWD, root+at, unix.MOVE_MOUNT_F_EMPTY_PATH), makeReadOnly(root+at))
	}
	for path, text := range helpers {
		err = errors.Join(err, os.WriteFile(root+path, []byte(text), 0o555))
	}
	// It reads as /dev/zero does, whose shared mappings would be memory that nobody can weigh.
	err = errors.Join(err, show("/dev/full", root+"/dev/zero"))
	for name, target := range map[string]string{"fd": "", "stdin": "/0", "stdout": "/1", "stderr": "/2"} {
		err = errors.Join(err, os.Symlink("/proc/self/fd"+target, root+"/dev/"+name))
	}
	for _, path := range b.Hidden {
		err = errors.Join(err, hide(path, root))
	}
	for name, content := range b.Files {
		path := filepath.Join(root+workDir, filepath.Clean("/"+name))
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, content, 0o777))
	}
	// Inside some containers this is not allowed, and few commands miss it.
	_ = unix.Mount("proc", root+"/proc", "proc", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "subset=pid")
	return err
}

// hide covers a file or a folder that lies among the installed software. The rest of the machine is not in the box to begin with.
func hide(path, root string) error {
	path, err := filepath.EvalSymlinks(path)
	isWithin := func(dir string) bool { return strings.HasPrefix(path+"/", dir+"/") }
	if err != nil || !slices.ContainsFunc(slices.Concat(software, javaSettings()), isWithin) {
		return nil
	}
	switch info, err := os.Stat(root + path); {
	case errors.Is(err, fs.ErrNotExist): // a folder above it is hidden
		return nil
	case err != nil:
		return err
	case info.IsDir():
		return unix.Mount("tmpfs", root+path, "tmpfs", unix.MS_RDONLY, "")
	}
	return unix.Mount("/dev/null", root+path, "", unix.MS_BIND, "")
}

// javaSettings lists what Debian keeps of its Java under /etc, but for the folder that may have passwords.
func javaSettings() []string {
	paths, _ := filepath.Glob("/etc/java-*-openjdk/*") // fails only for a malformed pattern
	return slices.DeleteFunc(paths, func(path string) bool { return filepath.Base(path) == "management" })
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// show makes a file or folder appear at another path, read-only.
func show(path, at string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(at), 0o755)); err != nil {
		return err
	}
	switch {
	case info.Mode()&fs.ModeSymlink != 0:
		target, err := os.Readlink(path)
		return errors.Join(err, os.Symlink(target, at))
	case info.IsDir():
		err = os.Mkdir(at, 0o755)
	default:
		err = os.WriteFile(at, nil, 0o644)
	}
	return errors.Join(err, unix.Mount(path, at, "", unix.MS_BIND|unix.MS_REC, ""), makeReadOnly(at))
}

func makeReadOnly(mount string) error {
	return unix.MountSetattr(unix.AT_FDCWD, mount, unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID})
}

// enterRoot lets go of the machine's files. The chroot on top denies the command
// user namespaces of its own, in which it would have privileges again.
func enterRoot() error {
	return errors.Join(unix.Chdir(staging), unix.PivotRoot(".", "."), unix.Unmount(".", unix.MNT_DETACH), unix.Chroot(inner), unix.Chdir(workDir))
}

func dropPrivileges(asNobody bool) error {
	// Without these, the root of this namespace would regain everything at exec.
	const noRoot, noRootLocked = 1 << 0, 1 << 1
	err := errors.Join(unix.Prctl(unix.PR_SET_SECUREBITS, noRoot|noRootLocked, 0, 0, 0), unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if asNobody {
		// /dev/stdout opens its pipe anew, which takes leave to.
		err = errors.Join(err, unix.Fchown(1, nobody, nobody), unix.Fchown(2, nobody, nobody),
			syscall.Setgroups(nil), syscall.Setgid(nobody), syscall.Setuid(nobody))
	}
	return err
}

// dieWithParent follows the change of user, which clears the signal. No signal comes from a parent
// that has died already, but its end of the control socket is then closed.
func dieWithParent() error {
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	if _, _, err := unix.Recvfrom(controlFD, make([]byte, 1), unix.MSG_DONTWAIT); !errors.Is(err, unix.EAGAIN) {
		return errors.Join(errors.New("the node has gone"), err)
	}
	return nil
}

func (b *Box) setLimits() (err error) {
	// The limit on data stops a leap between two patrols. It is loose, because
	// runtimes reserve more than they use.
	for resource, limit := range map[int]int64{
		unix.RLIMIT_CORE: 0, unix.RLIMIT_NPROC: maxProcesses, unix.RLIMIT_FSIZE: b.Memory, unix.RLIMIT_DATA: 2*b.Memory + 1<<30,
	} {
		err = errors.Join(err, unix.Setrlimit(resource, &unix.Rlimit{Cur: uint64(limit), Max: uint64(limit)}))
	}
	return err
}
