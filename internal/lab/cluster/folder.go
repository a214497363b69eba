package cluster

import (
	"io"
	"os"
	"os/exec"
	"syscall"
)

// janitorScript waits for its input to end, as it does when the lab dies. Dying
// nodes may still be writing then, so it tries more than once.
const janitorScript = `read -r _
for try in 1 2 3 4 5; do
	grep -F " $0/" /proc/mounts | while read -r _ disk _; do umount -l "$disk"; done
	rm -rf "$0" && break
	sleep 1
done`

// A folder is a temporary one that is removed even if this process is killed.
type folder struct {
	path    string
	janitor *exec.Cmd
	leash   io.Closer
}

func newFolder() (_ *folder, err error) {
	f := new(folder)
	if f.path, err = os.MkdirTemp("", "braid-lab-"); err != nil {
		return nil, err
	}
	f.janitor = exec.Command("/bin/sh", "-c", janitorScript, f.path)
	f.janitor.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if f.leash, err = f.janitor.StdinPipe(); err == nil {
		err = f.janitor.Start()
	}
	if err != nil {
		os.Remove(f.path)
		return nil, err
	}
	return f, nil
}

func (f *folder) remove() {
	f.leash.Close()
	f.janitor.Wait()
}
