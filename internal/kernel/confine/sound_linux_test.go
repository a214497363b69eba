package confine

import "testing"

func TestFlockLeavesItsProgramsOptionsAlone(t *testing.T) {
	requireJudged(t, nil, []string{`L=lock; flock "$L" -c '@ | sort'`, `L=lock; flock -xw 60 $L sh -c '@ | sort'`, `export SHELL=/bin/bash; flock lock -c '@ | sort'`}, map[string]string{
		`L=lock; flock "$L" wc -c /dev/null`:                   "0 /dev/null\n",
		`L=lock T=60; flock -w $T "$L" wc -c /dev/null`:        "0 /dev/null\n",
		`flock 1.lock wc -c /dev/null; flock env wc -c 1.lock`: "0 /dev/null\n0 1.lock\n",
		`L=lock; echo sh > in; flock $L grep sh in`:            "sh\n",
		`export SHELL=/bin/bash; flock lock -c 'echo {1..2}'`:  "1 2\n",
	})
}

func TestWaitAndKillHideNoneOfTheScriptsVariables(t *testing.T) {
	requireJudged(t, nil, nil, map[string]string{
		`sleep 1000 & p=$!; trap 'pid=a status=b job=c heed=d IFS=e' USR1; kill -USR1 $$; echo "$pid$status$job$heed$IFS"; kill $p`: "abcde\n",
		`sleep 0.5 & p=$!; pid=none; wait -n -p pid; [ "${pid-$p}" = $p ] && echo same`:                                             "same\n",
	})
}

func TestACallOrWaitThatIsTestedIndirectlyDoesNotFail(t *testing.T) {
	const f = "f() { : | @; }; "
	sound := map[string]string{
		"@ & command wait $! || echo no": "no\n", "@ & builtin wait $! || echo no; wait": "no\n", f + "{ f; } & wait $! || echo no": "no\n",
		f + `says() { echo "$*"; }; says sh -c 'a && b'`: "sh -c a && b\n",
	}
	files := map[string][]byte{"step": []byte("#!/bin/sh\n: | awk BEGIN{exit+3}")}
	for _, text := range []string{
		`eval 'f || echo no'`, `x=f; eval "$x || echo no"`, `x=f; eval "$x || echo no | cat"`, `export -f f; bash -c 'f || echo no'`,
		`echo 'step || echo no' > made; sh made`, `echo './step || echo no' > made; sh made`, `x='if step; then :; else echo no; fi'; sh -c "$x"`,
	} {
		sound[f+text+"; :"] = "no\n"
	}
	failing := []string{f + `x=f; eval "$x"; :`, "@ & command wait $!; :", f + "for i in 1 2; do f; [ a ]; done", f + "f # not $?\n:", f + "g() { case a in a) f;& b) :; esac; }; g || :"}
	for _, call := range []string{"f", "wait $!"} {
		before := f + "@ & : $!; "
		if call == "f" {
			before = f
		}
		for _, body := range []string{"if :; then " + call + "; fi", "if false; then :; else " + call + "; fi", "case a in a) " + call + ";; esac", call + "; return"} {
			sound[before+"g() { "+body+"; }; g || echo no"] = "no\n"
			failing = append(failing, before+"g() { "+body+"; }; g; :")
		}
		for _, test := range []string{" # why\n# and why\n[ $? = 0 ] || echo no", "; [ 0 = $? ] || echo no"} {
			sound[before+call+test] = "no\n"
		}
	}
	requireJudged(t, files, failing, sound)
}

func TestASoundScriptThatKeepsProcessIDsFinishes(t *testing.T) {
	const helper = "(trap 'exit 1' TERM; : > up; while :; do sleep 0.01; done) & p=$!; until [ -e up ]; do sleep 0.01; done; "
	requireJudged(t, nil, []string{"@ & p=$!; while kill -0 $p 2> /dev/null; do sleep 0.01; done; : | :; exit ${PIPESTATUS[0]}"}, map[string]string{
		": & wait $!; echo end; : | grep none; exit ${PIPESTATUS[0]}":   "end\n",
		helper + "kill %1; wait; echo end":                              "end\n",
		helper + "kill -s TERM %%; wait; echo end":                      "end\n",
		"set -m; " + helper + "kill -- -$p; wait; echo end":             "end\n",
		": & p=$!; wait $p; (:; kill $p 2> /dev/null) & wait; echo end": "end\n",
	})
}

func TestAScriptThatOnlyCallsOthersKeepsItsShell(t *testing.T) {
	const shell = `echo "in ${BASH_VERSION:+bash}"`
	files := map[string][]byte{"step": []byte("#!/bin/sh\n: | awk BEGIN{exit+$1}"), "settings.sh": []byte("case a in a|b) v=1; esac"), "plain": []byte("#!/bin/sh\n" + shell)}
	want, err := run(t, Box{Command: "plain", Files: files})
	if err != nil {
		t.Fatal(err)
	}
	sound, failing := map[string]string{"asks; ends || echo no": "no\nno\n"}, []string(nil)
	for name, call := range map[string]string{
		"calls": "step $1", "wraps": "f() { step $1; }; f $1", "reads": ". ./settings.sh; step $1", "nests": `sh -c 'step $0; :' $1`, "locks": "flock lock -c :; step $1",
	} {
		files[name] = []byte("#!/bin/sh\n" + call + "\n" + shell)
		sound[name+" 0"], failing = want, append(failing, name+" 3")
	}
	files["asks"], files["ends"] = []byte("#!/bin/sh\nf() { step 3; }; f || echo no"), []byte("#!/bin/sh\nf() { :; }; f; . ./settings.sh; step 3")
	files["sorts.sh"], files["sources"] = []byte("sorted() { sort | uniq; }"), []byte("#!/bin/sh\necho once; . ./sorts.sh")
	sound["sources"] = "once\n"
	made := `echo 'f() { case a in a|b) esac; }; f; ` + shell + `' > made; `
	sound[made+"sh made"], sound[made+"sh < made"], sound[made+`sh -c "$(cat made)"`] = want, want, want
	requireJudged(t, files, failing, sound)
}

func TestALastPipelineIsJudgedBehindFlockAndBesideATrap(t *testing.T) {
	files := map[string][]byte{"step": []byte("#!/bin/sh\n: | awk BEGIN{exit+3}")}
	requireJudged(t, files, []string{"flock lock ./step; :", `work() { : | @; }; trap 'rm -rf "$work" ${work} /tmp/work' EXIT` + "\nwork; :"}, map[string]string{
		"flock lock ./step || echo no": "no\n",
		`f() { : | @; }; g() { : | @; }; h() { trap 'echo a;f; g' USR1; kill -USR1 $$; :; }; h; :`: "a\n",
	})
}

func TestACoprocessThatFailsIsSeen(t *testing.T) {
	requireJudged(t, nil, []string{"coproc @; wait; :", "coproc @; wait $!; :", "coproc W { @; }; wait; :", "coproc @ > out\nwait; :"}, map[string]string{
		"coproc @; wait $! || echo no":                                      "no\n",
		"coproc cat; echo a >&${COPROC[1]}; read x <&${COPROC[0]}; echo $x": "a\n",
		"coproc W { sleep 1000; }; kill $W_PID; wait; echo end":             "end\n",
		"coproc cat > out <<E\na\nE\nwait; cat out":                         "a\n",
		"coproc W (echo a) > out && wait; coproc true # why\nwait; cat out": "a\n",
		"coproc cat\np=$COPROC_PID; exec {COPROC[1]}>&-; wait $p; echo $?":  "0\n",
	})
}

func TestDataAfterAScriptsExitIsLeftAsItIs(t *testing.T) {
	const data = "$5\n./step\n"
	files := map[string][]byte{"step": []byte("#!/bin/sh\n: | cat"), "carries": []byte("#!/bin/sh\n./step\ntail -n 2 \"$0\"\nexit 0\n" + data)}
	requireJudged(t, files, nil, map[string]string{"carries": data})
}
