package confine

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var spare string

func TestMain(m *testing.M) {
	RunChildIfAsked()
	var err error
	if spare, err = os.MkdirTemp("", "confine"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(spare)
	m.Run()
}

func run(t *testing.T, b Box) (string, error) {
	t.Helper()
	stdin, err := os.Open("confine.go")
	if err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	b.Memory, b.Output, b.Spare = 64<<20, 1<<20, spare
	if b.Patience == 0 {
		b.Patience = time.Hour
	}
	var out strings.Builder
	err = b.Run(stdin, func(stdout io.Reader) error {
		_, err := io.Copy(&out, stdout)
		return err
	})
	if errors.Is(err, ErrUnavailable) {
		t.Skip(err)
	}
	return out.String(), err
}

// needSandbox skips a test on a machine that can confine no command at all.
func needSandbox(t *testing.T) {
	t.Helper()
	if _, err := run(t, Box{Command: "true"}); err != nil {
		t.Fatal(err)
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
	for command, want := range map[string]string{"sum": "mine\n", "yes | head -1": "y\n", `echo {a,b}'\t'`: "{a,b}\t\n", "if false | false; then :; fi": ""} {
		if out, err := run(t, Box{Command: command, Files: files}); out != want || err != nil {
			t.Errorf("%s: got %q, %v", command, out, err)
		}
	}
}

func TestFailureInAnyPipelineFailsTheCommand(t *testing.T) {
	for _, shape := range []string{
		"@ | sort > f && cat f", "@ | sort > f; cat f", "(@ | sort)", "{ @ | sort; echo end; } | cat", "cat | @ > f; cat f", "@ | sort; exit 0",
		"@ | sort > f || exit 1", "if @ | sort > f; then cat f; fi", "echo \"$(@ | sort)\"", "echo `@ | sort`", "f() { @ | sort; }; f; :",
		"for i in 1 2; do @ | sort; done; :", "@ | sort &", "@ & cat & wait", "tee >(@)", "cat <(@)", "@ <<E |& sort\nline\nE\n:", "set -e; cat <(@; :)",
	} {
		_, err := run(t, Box{Command: strings.ReplaceAll(shape, "@", "sh -c 'cat; exit 3'")})
		if _, own := errors.AsType[*Failure](err); !own || !strings.Contains(err.Error(), "exit status 3") {
			t.Errorf("%s: got %v", shape, err)
		}
	}
}

func TestShellKeepsItsMeaningAroundPipelines(t *testing.T) {
	for command, want := range map[string]string{
		"yes | head -1 > f && cat f":                               "y\n",
		"head -1 <(yes)":                                           "y\n",
		"echo a | grep b || echo none":                             "none\n",
		"echo a | grep -q b && echo found; echo $?":                "1\n",
		"! echo a | grep b":                                        "",
		"has() { echo a | grep -q $1; }; has b || echo none":       "none\n",
		"grep nothing /dev/null; echo on":                          "on\n",
		"yes | head -1 > /dev/null; echo ${PIPESTATUS[@]}":         "141 0\n",
		"sort <<E | uniq # twice\nb\n\ta\nb\nE\necho 'x  y' | cat": "\ta\nb\nx  y\n",
		"head -c 10 | cat & wait":                                  "// Package",
		"head -c 10 | cat & wait $!":                               "// Package",
		"declare -A m; m[a-b]=1; echo ${!m[@]} | cat":              "a-b\n",
		"echo 'a\r\nb' | tr b \r":                                  "a\r\n\r\n",
		"IFS=0; echo a | cat":                                      "a\n",
		"echo `echo \\`echo a | cat\\` | cat`":                     "a\n",
		"head -c 10 <&0 & wait":                                    "// Package",
		"echo $(cat <<E | sort\nb\na\nE\n)":                        "a b\n",
		"sleep 1000 & kill $!; echo stopped":                       "stopped\n",
		"sleep 1000 > /dev/null & echo left":                       "left\n",
		"echo a | tee >(sleep 0.3; tr a b)":                        "a\nb\n",
		"(sleep 0.3; echo late) &":                                 "late\n",
		"exec sh -c '(sleep 0.3; echo late) &'":                    "late\n",
	} {
		if out, err := run(t, Box{Command: command, Patience: time.Minute}); out != want || err != nil {
			t.Errorf("%s: got %q, %v", command, out, err)
		}
	}
}

func TestFailureInAScriptsPipelineFailsTheCommand(t *testing.T) {
	const pipeline = "sh -c 'cat; exit 3' | sort > f\ncat f\n"
	files := map[string][]byte{
		"plain": []byte("#!/bin/sh\n" + pipeline), "strict": []byte("#!/usr/bin/env bash\n# a comment\nset -eu\n" + pipeline),
		"bare.sh": []byte(pipeline), "library.sh": []byte("step() {\n" + pipeline + "}"), "dies": []byte("#!/bin/sh\ncat; exit 3"),
		"grep": []byte("#!/bin/sh\nexit 1"),
	}
	for _, command := range []string{
		"plain", "strict", "sh bare.sh", "bash plain | cat", ". ./library.sh; step", "perl -e 'system q(plain)'",
		"eval 'dies | sort'", "bash -c 'dies | sort'", `sh -ec "dies | sort; echo \$0"`, `timeout 60 sh -c 'bash -c "dies | sort"'`,
		"dies | egrep nothing-has-this || true", `echo "$(cat | dies)" && :`, `echo "$(cat | dies)"`, "egrep x < missing | sort", "echo x | grep x | sort",
	} {
		_, err := run(t, Box{Command: command, Files: files})
		if _, own := errors.AsType[*Failure](err); !own || !strings.Contains(err.Error(), "exit status 3") && !strings.Contains(err.Error(), "exit status 1") {
			t.Errorf("%s: got %v", command, err)
		}
	}
}

// requireJudged runs commands that must fail with the status 3, and others that must print what is given. In them, @ is a program that fails so.
func requireJudged(t *testing.T, files map[string][]byte, failing []string, sound map[string]string) {
	t.Helper()
	try := func(command string) (string, error) {
		return run(t, Box{Command: strings.ReplaceAll(command, "@", "awk BEGIN{exit+3}"), Files: files, Patience: time.Minute})
	}
	for _, command := range failing {
		if out, err := try(command); err == nil || !strings.Contains(err.Error(), "exit status 3") {
			t.Errorf("%s: got %q, %v", command, out, err)
		}
	}
	for command, want := range sound {
		if out, err := try(command); out != want || err != nil {
			t.Errorf("%s: got %q, %v", command, out, err)
		}
	}
}

func TestAShellBehindALauncherIsJudged(t *testing.T) {
	var failing []string
	sound := map[string]string{
		`echo sh -c 'a | b'; /bin/echo sh -c 'a | b'`: "sh -c a | b\nsh -c a | b\n", `echo sh > 'a|b'; x='a|b'; grep sh -c 'a|b'; says sh -c "$x"`: "1\nsh -c a|b\n",
		`flock lock wc -c /dev/null`: "0 /dev/null\n",
	}
	for _, shape := range []string{
		`/usr/bin/env sh -c '%s'`, `/usr/bin/timeout 60 sh -c '%s'`, `flock lock sh -c '%s'`, `flock -w 60 lock -c '%s'`, `retry sh -c '%s'`,
		`again() { "$1" "$2" "$3"; }; again sh -c '%s'`, `x='%s'; /usr/bin/nice sh -c "$x"`, `echo '%s' > made; flock lock sh made`,
		`echo '%s' | /usr/bin/xargs -I_ sh -c _`, `x='%s'; /usr/bin/env $BASH -c "$x"`,
	} {
		failing, sound[fmt.Sprintf(shape, "yes | head -1")] = append(failing, fmt.Sprintf(shape, "@ | sort")), "y\n"
	}
	requireJudged(t, map[string][]byte{"retry": []byte("#!/bin/sh\n\"$@\""), "says": []byte("#!/bin/sh\necho \"$@\"")}, failing, sound)
}

func TestAPipelineThatEndsAFunctionOrScriptFailsUnlessItsCallerTestsIt(t *testing.T) {
	const pipeline = "echo a | awk BEGIN{exit+3}"
	files := map[string][]byte{
		"step": []byte("#!/bin/sh\n" + pipeline), "passes": []byte("#!/bin/sh\nstep"), "library.sh": []byte("shared() { " + pipeline + "; }"),
		"cleans": []byte("#!/bin/sh\ncleanup() { jobs -p | xargs kill; }\ntrap cleanup EXIT"),
		"asks":   []byte("#!/bin/sh\nif step; then :; else echo no; fi"), "finds": []byte("#!/bin/sh\necho a | grep b"),
	}
	var failing []string
	sound := map[string]string{
		"cleans; echo end": "end\n", "false; eval 'echo $? | cat'": "1\n",
		"asks; finds; echo end": "no\nend\n", "f() { : | @; }; g() { f || echo no; x=f; $x || echo no; }; g; echo end": "no\nno\nend\n",
		"f() { yes | head -1; }; f; f; echo end": "y\ny\nend\n", "f() { : | cat; [ a = b ] && echo no; }; f; echo end": "end\n",
		"f() { : | @; }; g() { f; return $?; }; h() { f; local s=$?; echo $s; }; g || h": "3\n", "step & wait $! || echo no": "no\n",
		"f() { : | cat; v=$1; cd /tmp; }; f a; eval 'w=b'; . ./library.sh; echo $v$w$PWD": "ab/tmp\n", "if time step; then :; fi; echo end": "end\n",
	}
	for _, call := range []string{
		"./step", "passes", "sh step", "timeout 60 step", "f", "g", "x=$(f)", "x=`f`", "$name", "shared", ". ./step",
		"bash -c ': | @'", "sh -c ': | @'", "eval ': | @'", `eval "$line"`, `sh -c "$line"`, "./made",
	} {
		before := `. ./library.sh; f() { : | @; }; g() { true && f; }; name=f line=': | @'; echo "$line" > made; chmod +x made; `
		failing = append(failing, before+call+" > out; cat out")
		sound[before+call+" || echo no"], sound[before+"h() { "+call+"; }; i() { if h; then :; else echo no; fi; }; i; :"] = "no\n", "no\n"
	}
	requireJudged(t, files, append(failing, "./step > out; cat out"), sound)
}

func TestABackgroundFailureIsSeenThoughTheScriptKeepsProcessIDs(t *testing.T) {
	const ended = "while kill -0 $p 2> /dev/null; do sleep 0.01; done; "
	files := map[string][]byte{"polls": []byte("#!/bin/sh -eu\n$1 & p=$!\n" + ended + "echo end")}
	requireJudged(t, files, []string{
		"polls '@'", "@ & p=$!; : & q=$!; wait $p $q && echo end", "@ & p=$!; wait; echo end", "@ & p=$!; wait $p; echo end",
		"sleep 1000 & timer=$!; @ & p=$!; " + ended + "kill $timer", "@ & p=$!; " + ended + "exit 0", "@ & p=$!; " + ended + "kill $p 2> /dev/null; :",
		"trap 'echo end' EXIT; @ & p=$!; " + ended + ":", "@ & p=$!; trap 'echo end' 0; " + ended + ":", "(@ & p=$!; wait); :", "x=$(@ & p=$!; wait); :",
		`for i in 1 2; do @ & all="$all $!"; done; for p in $all; do wait $p; done; :`, "f() { @ & wait $!; }; f; :", "@ & p=$!; wait -n; wait",
		`x='@ & p=$!; wait'; eval "$x"`, `sh -c '@ & p=$!; wait'; :`, "@ & p=$!; : & wait $! || :; wait", "@ & p=$!; wait %1; :",
	}, map[string]string{
		"for i in $(seq 200); do sleep 1000 & kill $!; done; wait; echo end": "end\n",
		"polls true": "end\n", "( : & p=$!; (exit 4) || exit ) || echo $?": "4\n",
		"@ & wait $! || echo no; wait":                                                               "no\n",
		`@ & p=$!; wait $p; echo "status $?"`:                                                        "status 3\n",
		"set -eu; @ & p=$!; s=0; wait $p || s=$?; echo $s":                                           "3\n",
		"f() { @ & wait $!; }; f || echo no":                                                         "no\n",
		"@ & p=$!; wait -n || echo no; wait":                                                         "no\n",
		"@ & p=$!; wait %1 || echo no; wait":                                                         "no\n",
		"@ & p=$!; x='wait $p || echo no'; eval \"$x\"":                                              "no\n",
		"sleep 1000 & p=$!; kill $p; wait $p; echo $?; wait":                                         "143\n",
		"sleep 1000 & p=$!; kill -9 %1; wait; echo end":                                              "end\n",
		"sleep 1000 & p=$!; trap 'kill $p; wait; echo end' EXIT":                                     "end\n",
		"sleep 1000 > /dev/null & p=$!; echo left":                                                   "left\n",
		"grep x /dev/null & p=$!; wait; echo end":                                                    "end\n",
		": & p=$!; builtin wait; (wait); wait; echo end":                                             "end\n",
		"set -e; IFS=0; cat <<E & p=$!\na\nE\ncase x in x) : & ;; esac; { : & }; wait \"$p\" \"$!\"": "a\n",
		"echo $(cat <<E & p=$!\na\nE\nwait)":                                                         "a\n",
		"(set -e; trap 'echo $?' EXIT; : & p=$!; exit 4) || :":                                       "4\n",
		"(trap 'exit 1' TERM; : > up; while :; do sleep 0.01; done) & p=$!; until [ -e up ]; do sleep 0.01; done; kill $p; wait; echo end": "end\n",
	})
}

// lateScripts are the ways to run the text in $line, which is not known before the command starts.
var lateScripts = []string{
	`eval "$line"`, `eval $line`, `X=1 eval "$line"`, `command eval "$line" 2>&1`, "x=`eval \"$line\"`; echo $x", `eval 'eval "$line"'`,
	`sh -c "$line"`, `timeout 60 /bin/bash -o nounset -ec "$line"`, `echo "$line" | sh`, "bash -s x <<E\n$line\nE", `echo "$line" | xargs -I@ sh -c @`,
	`echo "$line" > made; sh made`, `echo "$line" > made; . ./made`, `. <(echo "$line")`, `echo "$line" > made; chmod +x made; ./made`,
	`printf '#!/bin/sh\n%s' "$line" > made.sh; chmod +x made.sh; made.sh`, `evaluates "$line"`,
	`with=/bin/sh; $with -c "$line"`, `echo "$line" | "$BASH"`, `timeout 60 ${SH:-sh} -ec "$line"`, `echo "$line" | nice xargs -I@ sh -c @`,
	`mkdir d; echo ": \${BASH_SOURCE[0]}; $line" > d/made; . d/made`,
}

func TestPipelinesThatAreMadeAtRunTimeAreJudged(t *testing.T) {
	files := map[string][]byte{"dies": []byte("#!/bin/sh\necho a; exit 3"), "evaluates": []byte("#!/bin/sh\neval \"$1\"")}
	for _, shape := range lateScripts {
		if out, err := run(t, Box{Command: "line='dies | sort > f; cat f'; " + shape + "\n:", Files: files}); err == nil || !strings.Contains(err.Error(), "exit status 3") {
			t.Errorf("%s: got %q, %v", shape, out, err)
		}
		if out, err := run(t, Box{Command: "line='yes | head -1 | grep n | sort; yes | head -1 && :'; " + shape, Files: files}); out != "y\n" || err != nil {
			t.Errorf("%s, when it is sound: got %q, %v", shape, out, err)
		}
	}
}

func TestScriptsThatAreNotAllShellAreJudgedOrRefused(t *testing.T) {
	const pipeline = "sh -c 'exit 3' | sort\n"
	for script, want := range map[string]string{
		"#!/bin/sh\n" + pipeline + "exit\n)))":         "exit status 3",
		"#!/bin/bash\n:\n: $((:; :) | :)\n" + pipeline: "cannot parse a script from its line 3",
		pipeline: "exit status 3",
	} {
		if _, err := run(t, Box{Command: "script || :", Files: map[string][]byte{"script": []byte(script)}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v", script, err)
		}
	}
}

func TestScriptsThatAreMadeAtRunTimeKeepTheirMeaning(t *testing.T) {
	files := map[string][]byte{"both": []byte("#!/bin/sh\n\"exec\" echo other\nprint((1 | 2))\n")}
	for command, want := range map[string]string{
		`x='echo $? | cat'; set -e; false || eval "$x"`:                                                    "1\n",
		`f() { eval "set -- $1"; eval "local v=$2"; echo $v; }; f 'a b'; echo $v`:                          "b\n\n",
		`for i in 1 2; do eval "echo \$i | cat; continue$no"; echo no; done`:                               "1\n2\n",
		`x='echo a | grep -q b'; if eval "$x"; then echo yes; else echo no; fi`:                            "no\n",
		`x='head -c 10 | cat'; eval "$x" > f; sh -c "$x" < f`:                                              "// Package",
		`f() { echo $1 | cat; }; export -f f; echo a | xargs bash -c 'f $0'`:                               "a\n",
		`f() { if : | false; then :; fi; }; bash -c "$(declare -f f); f"`:                                  "",
		`echo 'echo $0 $1 | cat' > made; sh made x`:                                                        "made x\n",
		`cp /bin/echo made; ./made x; ./missing 2> /dev/null || echo $?`:                                   "x\n127\n",
		`echo x | xargs echo sh; env S=/bin/sh find . -name sh`:                                            "sh x\n",
		`mkdir d; echo 'echo ${BASH_SOURCE%/*} "$BASH_SOURCE" | cat # BASH_SOURCE' > d/m; . d/m; bash d/m`: "d d/m\nd d/m\n",
		`f() { echo $1 $2; }; x=f; false; $x -c $?; x=wc; echo a | $x -c`:                                  "-c 1\n2\n",
		`x=sh; $x -c 'exec sleep 1000' & kill $!`:                                                          "",
		`x='echo a | cat'; env -i bash -c "$x"`:                                                            "a\n",
		`step.sh() { echo a; }; step.sh`:                                                                   "a\n",
		`command -v bash > /dev/null && both`:                                                              "other\n",
	} {
		if out, err := run(t, Box{Command: command, Files: files}); out != want || err != nil {
			t.Errorf("%s: got %q, %v", command, out, err)
		}
	}
}

// Braid's program takes several times as long to start as a shell does.
func TestAScriptThatIsRunForEachLineIsJudgedOnce(t *testing.T) {
	for _, command := range []string{`xargs -n1 -P2 sh -c 'echo $0 | cat'`, `find . -exec sh -c 'echo $0 | cat' {} ';'`} {
		if script, err := withJudges(command, nil, false); err != nil || script == command || strings.Contains(strings.TrimPrefix(script, prelude), lateShell+" sh") {
			t.Errorf("%s: got %q, %v", command, script, err)
		}
	}
}

func TestOnlyTextThatMayHaveAPipelineWaitsForTheJudge(t *testing.T) {
	for text, want := range map[string]string{
		"true && : || : 2>&1 >&2": "", ": Fresh fish. Yes": "", ":|:": "asked", `: \||:`: "asked", ":&": "asked", ": <(:)": "asked",
		"sh /dev/null": "asked", "/bin/bash</dev/null": "asked", ":;. /dev/null": "asked", "$SHELL -c :": "asked",
	} {
		if out, err := run(t, Box{Command: `x='` + text + `'; eval "$x"; printf %s "${braid_given:+asked}"`}); out != want || err != nil {
			t.Errorf("%s: got %q, %v", text, out, err)
		}
	}
}

// This test runs another in a copy of itself that only its owner may run, as one is that was built with umask 077.
func TestAPrivateProgramStillJudges(t *testing.T) {
	self, err := os.ReadFile("/proc/self/exe")
	private := filepath.Join(t.TempDir(), "braid")
	if err := errors.Join(err, os.WriteFile(private, self, 0o700)); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command(private, "-test.run=TestScriptsThatAreMadeAtRunTimeKeepTheirMeaning").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

func TestANodeWithoutBashRefusesWhatItCannotJudge(t *testing.T) {
	for _, command := range []string{"cat | sort", `eval "$line"`, `sh -c "$line"`, "script"} {
		box := Box{Command: command, Files: map[string][]byte{"script": []byte("#!/bin/sh\ncat &")}, Hidden: []string{"/bin"}, Spare: spare, Memory: 64 << 20, Patience: time.Hour}
		if err := box.Run(os.Stdin, func(io.Reader) error { return nil }); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "install /bin/bash") {
			t.Errorf("%s: got %v", command, err)
		}
	}
}

func TestJudgedScriptsKeepTheirMeaning(t *testing.T) {
	files := map[string][]byte{
		"own":        []byte("#!/bin/sh\n# data\nsed -n '2p;$p' \"$0\" | cat\nexit\n# more\n"),
		"arguments":  []byte("#!/bin/sh -e\necho \"$1\\t$#\" {a,b} | cat\nfalse\necho on"),
		"main":       []byte("#!/bin/bash\nmain() { echo {a,b} | cat; }\nif [[ ${BASH_SOURCE[0]} == \"$0\" ]]; then main; fi"),
		"has":        []byte("#!/bin/sh\necho a | sed -n /$1/q4"),
		"unparsable": []byte("#!/bin/sh\necho a | cat\nexit\n)))"),
	}
	for command, want := range map[string]string{
		"own": "# data\n# more\n", "arguments 'x y' z || echo stopped": "x y\t2 {a,b}\nstopped\n", "main": "a b\n", ". main; echo sourced": "sourced\n",
		"has a || echo $?": "4\n", "unparsable": "a\n", `sh -c 'echo "$1\t'\''" | cat' sh x`: "x\t'\n", "echo sh -c 'a | b'": "sh -c a | b\n",
		`x=1; eval "y=$x"; eval 'echo $y | cat'`: "1\n",
	} {
		if out, err := run(t, Box{Command: command, Files: files}); out != want || err != nil {
			t.Errorf("%s: got %q, %v", command, out, err)
		}
	}
}

func TestFindingNothingIsNoFailure(t *testing.T) {
	for _, command := range []string{
		"grep nothing-has-this | sort; echo end", "cat | grep nothing-has-this > /dev/null; echo end", "cat <(grep x /dev/null); echo end",
		"n=$(echo a | grep -c b); echo end", `echo a | while read l; do [ "$l" = b ] && echo "$l"; done; echo end`,
		"echo a | sed q5 > f; if [ $? = 5 ]; then echo end; fi", "echo a | sed q5 > f\nstatus=$?; echo end",
		"echo a | grep b > f; cat f; echo end", "cat <(echo a | grep b); echo end",
		`echo a | while read l; do echo "$l" | cut -c1 | grep b; done | sort; echo end`,
	} {
		if out, err := run(t, Box{Command: command}); out != "end\n" || err != nil {
			t.Errorf("%s: got %q, %v", command, out, err)
		}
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
		if out, err := run(t, Box{Command: "if " + attempt + "; then echo reached; else echo refused; fi", Hidden: []string{"/usr/share"}}); out != "refused\n" {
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
	if _, err := run(t, Box{Command: "perl -e 1"}); err != nil {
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
		box := Box{Command: "echo ran", Memory: 64 << 20}
		if err := gob.NewEncoder(control).Encode(order{Box: box}); err != nil {
			t.Fatal(err)
		}
		if died {
			control.Close()
		}
		cmd, stdout, _, err := (&watch{stdin: empty}).start(false, empty, theirs)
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
