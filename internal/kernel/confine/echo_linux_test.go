package confine

import "testing"

func TestEchoInTheCommandLineRefusesWhatShellsReadDifferently(t *testing.T) {
	for _, text := range []string{`\101`, `C:\x41`, `\\\u00e9`, `\E`} {
		requireFailure(t, "use printf", "echo a '"+text+"' | cat; :", "echo '"+text+"' || :")
	}
	requireOutput(t, map[string]string{
		`echo 'a\tb'; echo -n c; echo -e '\x41'; echo -E '\x41'`: "a\tb\ncA\n\\x41\n",
		`set -o posix; echo a`:                                 "a\n",
		`shopt -u xpg_echo; echo 'a\t\x41'; echo -n -e '\x41'`: "a\\t\\x41\nA",
		`bash -c "echo 'a\x41'"`:                               "a\\x41\n",
	})
}
