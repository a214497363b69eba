package confine

// This file judges the background commands of a script that reads $!. They cannot be given a shell that watches them, as others
// are, since $! would then name that shell, and kill would miss them. So the script's own shell notes them, and judges each when it
// is waited for, or at the script's end if it has ended by then. A command that the script kills, or whose status it tests, is forgotten.

import (
	"regexp"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// braid_started follows each such command. It takes the highest status that is no failure, and "kills" if the script may
// send signals. It stands in for wait and kill in this shell, so that traps and libraries go through them too.
// braid_reap takes a heed and a process, and gives what wait does. The status 127 may mean that the shell has forgotten the process.
// If wait is given options or a job's number, nothing says whose status it gave, so a failure that is tested stands for all that have ended.
const backgroundJudge = `braid_started() {
	braid_jobs[$!]=$BASHPID:$1:${2-}
	declare -F wait > /dev/null || wait() { braid_wait "$@"; }
	declare -F kill > /dev/null || kill() { braid_kill "$@"; }
}
braid_reap() {
	local status=0 job=${braid_jobs[$2]-}
	builtin wait "$2" || status=$?
	! builtin kill -0 "$2" 2> /dev/null || return "$status"
	unset "braid_jobs[$2]"
	[ "$status" != 127 ] || { builtin wait "$2" 2> /dev/.waited; [ ! -s /dev/.waited ]; } || return 127
	case $1:$job:$status in
	*:kills:129|*:kills:130|*:kills:137|*:kills:143) ;;
	unheeded:$BASHPID:*) job=${job#*:}; braid_judge unheeded "${job::1}" "$status" "$status" && :
	esac
	return "$status"
}
braid_ended() {
	local status=$? pid
	for pid in "${!braid_jobs[@]}"; do
		[ "${braid_jobs[pid]%%:*}" != "$BASHPID" ] || builtin kill -0 "$pid" 2> /dev/null || braid_reap "${1-unheeded}" "$pid" || :
	done
	return "$status"
}
braid_wait() {
	local heed=${braid_waiter-heeded} pid status=0
	for pid; do
		case $pid in ''|*[!0-9]*)
			builtin wait "$@" || { status=$?; braid_ended "$heed" || :; }
			return "$status"
		esac
	done
	if [ $# = 0 ]; then
		for pid in "${!braid_jobs[@]}"; do
			[ "${braid_jobs[pid]%%:*}" != "$BASHPID" ] || braid_reap unheeded "$pid" || { status=$?; [ -z "${braid_jobs[pid]-}" ] || return "$status"; }
		done
		builtin wait
		return "$?"
	fi
	while [ $# -gt 1 ]; do braid_reap unheeded "$1" || :; shift; done
	braid_reap "$heed" "$1"
}
braid_kill() {
	local pid IFS=' '
	case " $* " in *" -0 "*|*" 0 "?*|*STOP*|*CONT*|*USR*) ;; *)
		for pid; do
			case $pid in ''|*[!0-9]*) ;; *) ! builtin kill -0 "$pid" 2> /dev/null || unset "braid_jobs[$pid]"; esac
		done
	esac
	builtin kill "$@"
}
export -f braid_started braid_reap braid_ended braid_wait braid_kill
`

// statusIsUsed matches what follows a statement, if the next one has its status anywhere.
var statusIsUsed = regexp.MustCompile(`^[\s;]*[^;\n]*\$\{?\?`)

func (j *judging) keepsProcessIDs() bool { return strings.Contains(j.command, "$!") }

// noteStarted puts the call of braid_started after a statement's ampersand.
func (j *judging) noteStarted(s *syntax.Stmt) {
	call := " braid_started " + j.allowed(s)
	if strings.Contains(j.command, "kill") {
		call += " kills"
	}
	j.enclose(s.Semicolon.Offset(), s.End().Offset(), "", call+"; ")
}

// judgeWaiting tells a wait whether its status is tested, and has what has ended judged before an exit.
func (j *judging) judgeWaiting(s *syntax.Stmt) {
	call, ok := s.Cmd.(*syntax.CallExpr)
	if !ok || len(call.Args) == 0 || !j.keepsProcessIDs() {
		return
	}
	switch first := call.Args[0]; {
	case first.Lit() == "wait" && !statusIsUsed.MatchString(j.after(s)):
		j.enclose(first.Pos().Offset(), first.End().Offset(), "braid_waiter="+j.heed[s].String()+" ", "")
	case first.Lit() == "exit":
		j.enclose(startOf(s), endOf(s), "{ braid_ended && :; ", "; }")
	}
}

// withEnding takes a command line and its judged form, and has what has ended judged after that.
// A trap would be simpler, but with one set, bash can lose a signal to a command that it has only just started.
func withEnding(command, judged string) string {
	if judged == command || !strings.Contains(command, "$!") {
		return judged
	}
	return judged + "\n\nbraid_ended"
}
