package confine

// This file judges the background commands of a script that reads $!. They cannot be given a shell that watches them, as others
// are, since $! would then name that shell, and kill would miss them. So the script's own shell notes them, and judges each when it
// is waited for, or at the script's end if it has ended by then. A command that the script kills, or whose status it tests, is forgotten.

import (
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// braid_started follows each such command. It takes the highest status that is no failure, and "kills" if the script may
// send signals. It stands in for wait and kill in this shell, so that traps and libraries go through them too.
// braid_reap takes a heed and a process, and gives what wait does. The status 127 may mean that the shell has forgotten the process.
// If wait is given options or a job's number, nothing says whose status it gave, so a failure that is tested stands for all that have ended.
// All variables have the prefix, since a local one would hide the script's own from wait -p and from traps.
const backgroundJudge = `braid_started() {
	braid_jobs[$!]=$BASHPID:$1:${2-}
	declare -F wait > /dev/null || wait() { braid_wait "$@"; }
	declare -F kill > /dev/null || kill() { braid_kill "$@"; }
}
braid_reap() {
	local braid_status=0 braid_job=${braid_jobs[$2]-}
	builtin wait "$2" || braid_status=$?
	! builtin kill -0 "$2" 2> /dev/null || return "$braid_status"
	unset "braid_jobs[$2]"
	[ "$braid_status" != 127 ] || { builtin wait "$2" 2> /dev/.waited; [ ! -s /dev/.waited ]; } || return 127
	case $1:$braid_job:$braid_status in
	*:kills:129|*:kills:130|*:kills:137|*:kills:143) ;;
	unheeded:$BASHPID:*) braid_job=${braid_job#*:}; braid_judge unheeded "${braid_job::1}" "$braid_status" "$braid_status" && :
	esac
	return "$braid_status"
}
braid_ended() {
	local braid_status=$? braid_pid
	for braid_pid in "${!braid_jobs[@]}"; do
		[ "${braid_jobs[braid_pid]%%:*}" != "$BASHPID" ] || builtin kill -0 "$braid_pid" 2> /dev/null || braid_reap "${1-unheeded}" "$braid_pid" || :
	done
	return "$braid_status"
}
braid_wait() {
	local braid_heed=${braid_waiter-heeded} braid_pid braid_status=0
	for braid_pid; do
		case $braid_pid in ''|*[!0-9]*)
			builtin wait "$@" || { braid_status=$?; braid_ended "$braid_heed" || :; }
			return "$braid_status"
		esac
	done
	if [ $# = 0 ]; then
		for braid_pid in "${!braid_jobs[@]}"; do
			[ "${braid_jobs[braid_pid]%%:*}" != "$BASHPID" ] || braid_reap unheeded "$braid_pid" || { braid_status=$?; [ -z "${braid_jobs[braid_pid]-}" ] || return "$braid_status"; }
		done
		builtin wait
		return "$?"
	fi
	while [ $# -gt 1 ]; do braid_reap unheeded "$1" || :; shift; done
	braid_reap "$braid_heed" "$1"
}
braid_kill() {
	local braid_pid braid_after_signal=
	for braid_pid; do
		case $braid_pid in -0|0|*STOP|*CONT|*USR?) break ;; esac
		case $braid_after_signal$braid_pid in %*|+%*) braid_pid=$(jobs -p "$braid_pid" 2> /dev/null) || : ;; +-*) braid_pid=${braid_pid#-}; esac
		case $braid_pid in ''|*[!0-9]*) ;; *) ! builtin kill -0 "$braid_pid" 2> /dev/null || unset "braid_jobs[$braid_pid]"; esac
		braid_after_signal=+
	done
	builtin kill "$@"
}
braid_leaving() {
	braid_code=("$@")
	braid_ended || :
}
export -f braid_started braid_reap braid_ended braid_wait braid_kill braid_leaving
`

func (j *judging) keepsProcessIDs() bool { return strings.Contains(j.command, "$!") }

// notesJobs reports whether a script may call braid_started. A coprocess has its id in a variable, with or without $!.
func notesJobs(script string) bool {
	return strings.Contains(script, "$!") || strings.Contains(script, "coproc")
}

// started gives the call of braid_started for a statement. A watchdog ends in a kill, which gives 1 if it comes too late.
func (j *judging) started(s *syntax.Stmt) string {
	allowed := j.allowed(s)
	if endsInKill(s) {
		allowed = "1"
	}
	if strings.Contains(j.command, "kill") {
		allowed += " kills"
	}
	return " braid_started " + allowed + "; "
}

func endsInKill(s *syntax.Stmt) bool {
	switch c := s.Cmd.(type) {
	case *syntax.Subshell:
		return len(c.Stmts) > 0 && endsInKill(c.Stmts[len(c.Stmts)-1])
	case *syntax.Block:
		return len(c.Stmts) > 0 && endsInKill(c.Stmts[len(c.Stmts)-1])
	case *syntax.BinaryCmd:
		return endsInKill(c.Y)
	case *syntax.CallExpr:
		return len(c.Args) > 0 && c.Args[0].Lit() == "kill"
	}
	return false
}

// judgeWaiting tells a wait whether its status is tested, and has what has ended judged before an exit.
func (j *judging) judgeWaiting(s *syntax.Stmt) {
	call, ok := s.Cmd.(*syntax.CallExpr)
	if !ok || len(call.Args) == 0 || !j.keepsProcessIDs() && !j.hasCoprocess {
		return
	}
	first, waiter := call.Args[0], "braid_waiter="+j.callHeed[s].String()+" "
	switch name := first.Lit(); {
	case name == "wait" && j.callHeed[s] != heeded:
		j.enclose(first.Pos().Offset(), first.End().Offset(), waiter, "")
	case (name == "command" || name == "builtin") && len(call.Args) > 1 && call.Args[1].Lit() == "wait":
		j.replace(first, waiter)
		j.replace(call.Args[1], "braid_wait")
	case name == "exit" && strings.Contains(j.command[startOf(s):endOf(s)], "PIPESTATUS"): // which any call overwrites
		j.enclose(startOf(s), endOf(s), "{ ", `; exit "${braid_code[@]}"; }`)
		j.replace(first, "braid_leaving")
	case name == "exit":
		j.enclose(startOf(s), endOf(s), "{ braid_ended && :; ", "; }")
	}
}

// withEnding takes a command line and its judged form, and has what has ended judged after that.
// A trap would be simpler, but with one set, bash can lose a signal to a command that it has only just started.
func withEnding(command, judged string) string {
	if !strings.HasPrefix(judged, prelude) || !notesJobs(command) {
		return judged
	}
	return judged + "\n\nbraid_ended"
}
