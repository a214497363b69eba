package confine

// This file makes sh the same shell on every node. Scripts for sh are often written where that is bash, and dash runs them to
// other rows with no error. Dash also starts no process for a command that it cannot find, so that failure would go unseen.

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// bashAsSh treats braces as plain text, and has an echo that reads backslashes, as dash does.
	bashAsSh     = "/bin/bash --norc +B -O xpg_echo"
	ownSh        = "/dev/bin/sh"
	shSetup      = "/dev/bin/sh.rc"
	commandSetup = "/dev/bin/command.rc"
)

// helpers are the files that the box has for its shells.
var helpers = map[string]string{
	unchecked: "#!/bin/bash\nexec \"$@\"\n",
	ownSh:     "#!/bin/bash\nBASH_ENV=" + shSetup + " exec " + bashAsSh + " \"$@\"\n",
	// In POSIX mode an error in arithmetic ends the script, where bash would only leave the loop. With xpg_echo, that mode would print -n.
	shSetup:      "unset BASH_ENV\nset -o posix\nshopt -u xpg_echo\n" + carefulEcho("e|ne|en", ":", "-e"),
	commandSetup: "unset BASH_ENV\n" + carefulEcho("e|ne|en|E|nE|En", "shopt -q xpg_echo", ""),
}

// carefulEcho refuses the escapes that bash and dash read differently, unless an option says what is meant. Nothing else tells
// which shell a script was written for. Its subshell fails the command, even if a trap changes the script's status.
// The command readsEscapes says whether the built-in echo, given the flag, would read any.
func carefulEcho(options, readsEscapes, flag string) string {
	return `echo() {
	local IFS=' '
	if [[ $* == *\\[1-7ExuU]* && $* != *(-n\ )-@(` + options + `)\ * && ${*//\\\\/_} == *\\@([1-7E]|[xuU][[:xdigit:]])* ]] && ` + readsEscapes + `; then
		printf '%s\n' 'shells disagree on what echo makes of \x41, \u0041, \101 and \E; use printf' >&2
		(exit 2)
		exit 2
	fi
	builtin echo ` + flag + ` "$@"
}
`
}

// replaceSh mounts over each name itself. mount(2) would follow a symbolic link, which may lead to bash.
func replaceSh() error {
	for _, name := range []string{"/bin/sh", "/usr/bin/sh", "/bin/dash", "/usr/bin/dash"} {
		if _, err := os.Lstat(name); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		file, err := unix.OpenTree(unix.AT_FDCWD, ownSh, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		if err != nil {
			return err
		}
		if err := unix.MoveMount(file, "", unix.AT_FDCWD, name, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
			return err
		}
	}
	return nil
}
