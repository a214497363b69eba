package confine

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// scripts are the job's files in these tests. In them and in commands, @ is a program that ends with the status 3.
var scripts = map[string]string{
	"step": "#!/bin/sh\n: | @", "passes": "#!/bin/sh\nstep", "library.sh": "shared() { : | @; }", "retry": "#!/bin/sh\n\"$@\"",
	"plain": "#!/bin/sh\n@ | sort > f\ncat f", "strict": "#!/usr/bin/env bash\nset -eu\n@ | sort > f\ncat f", "bare.sh": "@ | sort > f\ncat f",
	"evaluates": "#!/bin/sh\neval \"$1\"", "unparsable": "#!/bin/sh\n@ | sort\nexit\n)))",
	"polls": "#!/bin/sh -eu\n$1 & p=$!\nwhile kill -0 $p 2> /dev/null; do sleep 0.01; done; echo end",
}

func try(t *testing.T, command string) (string, error) {
	t.Helper()
	expand := strings.NewReplacer("$@", "$@", "@", "awk BEGIN{exit+3}").Replace
	files := map[string][]byte{}
	for name, text := range scripts {
		files[name] = []byte(expand(text))
	}
	return run(t, Box{Command: expand(command), Files: files, Patience: time.Minute})
}

func requireFailure(t *testing.T, reason string, commands ...string) {
	t.Helper()
	for _, command := range commands {
		out, err := try(t, command)
		if _, own := errors.AsType[*Failure](err); !own || !strings.Contains(err.Error(), reason) {
			t.Errorf("%s: got %q, %v; want %s", command, out, err, reason)
		}
	}
}

func requireOutput(t *testing.T, outputs map[string]string) {
	t.Helper()
	for command, want := range outputs {
		if out, err := try(t, command); out != want || err != nil {
			t.Errorf("%s: got %q, %v; want %q", command, out, err, want)
		}
	}
}

func TestAFailureThatTheScriptGoesOnFromFailsTheCommand(t *testing.T) {
	requireFailure(t, "exit status 3", "@ > f; cat f", "@; exit 0", "x=$(@); echo $x", "for i in 1 2; do @; done; :", "(exit 3); :")
	requireFailure(t, `ran "sh -c kill -SEGV $$", which ended with exit status 139`, "sh -c 'kill -SEGV $$'; :")
	requireFailure(t, "exit status 127", "missing > f; cat f")
	requireFailure(t, "exit status 1", "cat < missing; :", "(cd missing && cat); :")
}

func TestAFailureUnderFindFailsTheCommand(t *testing.T) {
	requireFailure(t, "exit status 3", `find step -exec awk 'BEGIN {exit 3}' \;`)
	requireOutput(t, map[string]string{
		`find step -exec grep -q nothing-has-this {} \; -print; echo end`: "end\n", `find step -exec unchecked awk 'BEGIN {exit 3}' \; -o -print`: "step\n",
	})
}

func TestFailureInAnyPipelineFailsTheCommand(t *testing.T) {
	requireFailure(t, "exit status 3",
		"@ | sort > f && cat f", "@ | sort > f; cat f", "(@ | sort)", "{ @ | sort; echo end; } | cat", "cat | @ > f; cat f", "@ | sort; exit 0",
		"@ | sort > f || exit 1", "if @ | sort > f; then cat f; fi", "echo \"$(@ | sort)\"", "echo `@ | sort`", "f() { @ | sort; }; f; :",
		"for i in 1 2; do @ | sort; done; :", "@ | sort &", "@ & cat & wait", "tee >(@)", "cat <(@)", "@ <<E |& sort\nline\nE\n:",
		"set -e; cat <(@; :)", "@ | egrep nothing-has-this || true", `echo "$(cat | @)" && :`, `trap '@ | sort' EXIT; :`)
}

func TestFailureInAScriptFailsTheCommandHoweverThatIsCalled(t *testing.T) {
	requireFailure(t, "exit status 3", "plain", "strict", "sh bare.sh", "bash plain | cat", "unparsable || :", "perl -e 'system q(plain)'",
		`find step -exec ./step {} \;`, `work() { : | @; }; trap 'echo work done' EXIT; work; :`, `x='true && step'; eval "$x"; :`,
		"f() { : | @; }; g() { case a in a) f;& b) :; esac; }; g || :", "f() { : | @; }; for i in 1 2; do f; [ a ]; done")
	const before = `. ./library.sh; f() { : | @; }; g() { true && f; }; name=f line=': | @'; echo "$line" > made; chmod +x made; `
	for _, call := range []string{
		"./step", "passes", "sh step", "timeout 60 step", "f", "g", "x=$(f)", "x=`f`", "$name", "shared", ". ./step", "env -i ./step", "(exec ./step)",
		"bash -c ': | @'", "sh -c ': | @'", "eval ': | @'", `eval "$line"`, `sh -c "$line"`, "./made", "flock lock ./step",
	} {
		requireFailure(t, "exit status 3", before+call+" > out; cat out")
	}
}

func TestAShellIsCheckedWhereverItsTextComesFrom(t *testing.T) {
	for _, shape := range []string{
		`eval "$line"`, `eval $line`, `X=1 eval "$line"`, `command eval "$line" 2>&1`, "x=`eval \"$line\"`; echo $x", `eval 'eval "$line"'`,
		`sh -c "$line"`, `timeout 60 /bin/bash -o nounset -ec "$line"`, `echo "$line" | sh`, "bash -s x <<E\n$line\nE",
		`echo "$line" > made; sh made`, `echo "$line" > made; . ./made`, `. <(echo "$line")`, `echo "$line" > made; chmod +x made; ./made`,
		`printf '#!/bin/sh\n%s' "$line" > made.sh; chmod +x made.sh; made.sh`, `evaluates "$line"`, `with=/bin/sh; $with -c "$line"`,
		`echo "$line" | "$BASH"`, `timeout 60 ${SH:-sh} -ec "$line"`, `echo "$line" | nice xargs -I_ sh -c _`, `/usr/bin/env sh -c "$line"`,
		`flock lock sh -c "$line"`, `L=lock; flock -w 60 "$L" -c "$line"`, `retry sh -c "$line"`, `again() { "$1" "$2" "$3"; }; again sh -c "$line"`,
		`ln -s /bin/bash other; other -c "$line"`, `cp /bin/bash many; (exec -a sh many -c "$line")`, `perl -e 'system $ARGV[0]' "$line"`,
		`perl -Mthreads -e 'threads->create(sub { system $ARGV[0] })->join' "$line"`,
		`perl -Mthreads -e 'threads->create(sub { exec $ARGV[0] })->join' "$line"`,
	} {
		requireFailure(t, "exit status 3", "line='@ | sort > f; cat f'; "+shape+"\n:")
		requireOutput(t, map[string]string{"line='yes | head -1 | grep n | sort; yes | head -1 && :'; " + shape: "y\n"})
	}
}

func TestFailureInTheBackgroundFailsTheCommand(t *testing.T) {
	const ended = "while kill -0 $p 2> /dev/null; do sleep 0.01; done; "
	requireFailure(t, "exit status 3",
		"polls '@'", "@ & p=$!; : & q=$!; wait $p $q && echo end", "@ & p=$!; wait; echo end", "@ & p=$!; wait $p; echo end",
		"sleep 1000 & timer=$!; @ & p=$!; "+ended+"kill $timer", "@ & p=$!; "+ended+"exit 0", "@ & p=$!; "+ended+"kill $p 2> /dev/null; :",
		"trap 'echo end' EXIT; @ & p=$!; "+ended+":", "(@ & p=$!; wait); :", "x=$(@ & p=$!; wait); :", "f() { @ & wait $!; }; f; :",
		`for i in 1 2; do @ & all="$all $!"; done; for p in $all; do wait $p; done; :`, "@ & p=$!; wait -n; wait", "@ & p=$!; wait %1; :",
		`x='@ & p=$!; wait'; eval "$x"`, `sh -c '@ & p=$!; wait'; :`, "@ & p=$!; : & wait $! || :; wait", "@ & command wait $!; :",
		"coproc @; wait; :", "coproc @; wait $!; :", "coproc W { @; }; wait; :", "coproc @ > out\nwait; :")
}

func TestAProcessThatFailsAfterItsScriptAndItsOutputHaveEndedFailsTheCommand(t *testing.T) {
	const outlives = "(while kill -0 $$ 2> /dev/null; do sleep 0.01; done; sleep 0.1; @)"
	requireFailure(t, "exit status 3", outlives+" & p=$!", outlives+" > f 2>&1 &", "exec > f; sleep 0.1; @; :")
}

func TestAKilledProcessFailsTheCommandThoughTheScriptHasAKill(t *testing.T) {
	requireFailure(t, "exit status 137", "trap 'kill $p' INT; awk BEGIN{exit+137} & p=$!; wait; :", "trap 'kill $p' INT; sh -c 'kill -9 $$' & p=$!; wait; :")
}

func TestAnsweringNoOrBeingCutShortIsNoFailure(t *testing.T) {
	for _, command := range []string{
		"grep nothing-has-this | sort", "cat | grep nothing-has-this > /dev/null", "cat <(grep x /dev/null || true)", "n=$(echo a | grep -c b || true)",
		"egrep x /dev/null", "/bin/test a = b", "/usr/bin/[ a = b ]", "expr 0 > f", "echo a > f; cmp -s f /dev/null; diff f /dev/null > g",
		"grep x /dev/null & p=$!; wait", "yes | head -1 > f", "head -1 <(yes) > f", "(yes; :) | head -1 > f", "while echo y; do :; done | head -1 > f",
	} {
		requireOutput(t, map[string]string{command + "; echo end": "end\n"})
	}
	requireFailure(t, "exit status 2", "grep x missing | sort")
	requireFailure(t, "exit status 1", "grep nothing-has-this", "cp /bin/false grep; echo x | grep x | sort",
		"echo '#!/bin/sh\nexit 1' > grep; chmod +x grep; echo x | grep x | sort")
}

func TestAFailureThatIsMeantNeedsUnchecked(t *testing.T) {
	for command, want := range map[string]string{
		"unchecked @ || echo no": "no\n", "if unchecked step; then :; else echo no; fi": "no\n", "unchecked plain; echo end": "end\n",
		"echo a | unchecked sed q5 > f; echo $?": "5\n", "unchecked @ & wait $! || echo no": "no\n", "unchecked ./missing 2> f || echo $?": "127\n",
		"unchecked timeout 0.01 sleep 1000; echo $?":                                                 "124\n",
		"unchecked sh -c 'n=$(echo a | grep -c b; exit $?); echo $n'":                                "0\n",
		"unchecked sh -c 'for i in $(seq 200); do sleep 1000 & kill -9 $!; done; wait; echo end'":    "end\n",
		"unchecked sh -c ': > up; exec sleep 1000' & until [ -e up ]; do :; done; kill $!; echo end": "end\n",
	} {
		requireOutput(t, map[string]string{command: want})
		requireFailure(t, "put `unchecked` before it", strings.Replace(command, "unchecked ", "", 1))
	}
}

func TestUncheckedExemptsOnlyWhatRunsUnderIt(t *testing.T) {
	requireFailure(t, "exit status 3", "unchecked @", "unchecked true; @; :", "unchecked cat | @; :", "(unchecked true; @); :")
	requireOutput(t, map[string]string{"env -i /dev/bin/unchecked ./step; echo $?": "3\n"})
}

func TestAHelperIsLeftRunningOnlyUnderUnchecked(t *testing.T) {
	requireOutput(t, map[string]string{"unchecked sleep 1000 > /dev/null & echo left": "left\n"})
	_, err := run(t, Box{Command: "sleep 1000 > /dev/null & echo left", Patience: time.Second})
	if err == nil || !strings.Contains(err.Error(), "put `unchecked` before a helper") {
		t.Errorf("got %v", err)
	}
}

func TestWhatAnotherLanguageStartsWithoutAShellIsItsOwnToCheck(t *testing.T) {
	requireOutput(t, map[string]string{`perl -e 'system qw(@); print $? >> 8'; :`: "3"})
}

// A process that is killed as it forks never reports its child, which must run all the same.
func TestProcessesThatAreKilledAsTheyForkHoldNothingUp(t *testing.T) {
	requireOutput(t, map[string]string{
		"unchecked sh -c 'for i in $(seq 200); do (while :; do /bin/true & wait; done) & sleep 0.002; kill -9 $!; done'; echo end": "end\n",
	})
}

func TestAScriptForBashRunsUnchanged(t *testing.T) {
	const script = "#!/bin/bash\ntrue & wait $!; echo \"b\\101 C:\\x41 ${BASH_VERSION:+bash}\" {a,b} | cat; cat \"$0\"\nexit\n$5\n./step )))\n"
	outside := filepath.Join(t.TempDir(), "script")
	if err := os.WriteFile(outside, []byte(script), 0o600); err != nil {
		t.Fatal(err)
	}
	want, err := exec.Command("/bin/bash", outside).Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range []string{"script", "sh -c 'script; :'"} {
		if out, err := run(t, Box{Command: command, Files: map[string][]byte{"script": []byte(script)}}); out != string(want) || err != nil {
			t.Errorf("%s: got %q, %v; want %q", command, out, err, want)
		}
	}
}

// forSh gives a command that runs a script with this first line.
func forSh(first, script string) string {
	return "cat > made <<'END'\n#!" + first + "\n" + script + "\nEND\nchmod +x made; made"
}

func TestShIsBashOnEveryNode(t *testing.T) {
	for _, first := range []string{"/bin/sh", "/usr/bin/env sh", "/bin/sh -eu"} {
		requireOutput(t, map[string]string{
			forSh(first, "head -c 10 | cat & wait"):                                  "// Package",
			forSh(first, "seq 3 | while read k; do [[ $k -lt 3 ]] || echo $k; done"): "3\n",
			forSh(first, `echo -e 'a\tb\x41'; echo -n 'c\t' {d,e} $'\x41'; echo`):    "a\tbA\nc\t {d,e} A\n",
			forSh(first, `echo '\\x41 \N \0101 \xyz' 'a\' x41 $0 $#`):                "\\x41 \\N A \\xyz a\\ x41 /job/made 0\n",
			forSh(first, "cat <(echo a) | tee >(tr a b > /dev/null)"):                "a\n",
			forSh(first, "tail -1 $0; exit\n)))"):                                    ")))\n",
		})
		requireFailure(t, "exit status 127", forSh(first, "missing > f; cat f"))
		requireFailure(t, "exit status 1", forSh(first, "cat < missing; :"), forSh(first, "s=0; for v in 1 1.5; do s=$((s + v)); done\necho $s"))
	}
}

func TestEchoInShRefusesWhatShellsReadDifferently(t *testing.T) {
	for _, text := range []string{`\101`, `C:\x41`, `\\\u00e9`, `\E`} {
		requireFailure(t, "use printf", forSh("/bin/sh", "echo a '"+text+"' | cat; :"), forSh("/bin/sh", "echo '"+text+"' || :"))
		requireOutput(t, map[string]string{forSh("/bin/sh", "printf %s '"+text+"'"): text})
	}
}

func TestAShellThatAnotherLanguageStartsIsChecked(t *testing.T) {
	requireFailure(t, "exit status 3", `awk 'BEGIN {system("@")}'`, `find step -exec bash -c '@' \;`, `find step -exec sh -c 'exit 3' \;`,
		`perl -e 'system "exec @"'`)
	requireFailure(t, "exit status 127", `awk 'BEGIN {system("missing")}'`)
	requireOutput(t, map[string]string{
		`awk 'BEGIN {print system("unchecked test -f missing"), system("grep x /dev/null")}'`: "1 1\n",
		`awk 'BEGIN {print system("unchecked sh -c \"exit 3\"")}'`:                            "3\n",
	})
}

func TestTheShellKeepsItsMeaning(t *testing.T) {
	requireOutput(t, map[string]string{
		"echo a | grep b || echo none":                         "none\n",
		"echo a | grep -q b && echo found; echo $?":            "1\n",
		"yes | head -1 > /dev/null; echo ${PIPESTATUS[*]}":     "141 0\n",
		"head -c 10 | cat & wait $!":                           "// Package",
		"head -c 10 <&0 & wait":                                "// Package",
		"echo 'a\r\nb' | tr b \r":                              "a\r\n\r\n",
		"echo a | tee >(sleep 0.3; tr a b)":                    "a\nb\n",
		"(sleep 0.3; echo late) &":                             "late\n",
		"exec sh -c '(sleep 0.3; echo late) &'":                "late\n",
		"trap 'echo caught' USR1; kill -USR1 $$; echo on":      "caught\non\n",
		"sleep 0.2 & p=$!; kill -STOP $p; kill -CONT $p; wait": "",
	})
}
