package python

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/kernel/confine"
)

// Version gives that of the node's python3, such as 3.11.
func Version(hidden []string) (string, error) { return once("version", nil, hidden) }

// Check compiles a function's code, and runs none of it. It says what is wrong, in words that follow the function's name, or gives "".
func Check(f piece.PythonFunction, hidden []string) (fault string, _ error) {
	request, _ := json.Marshal(f) // strings, numbers and booleans cannot fail
	return once("check", request, hidden)
}

// once has the runner do something that needs no packages, and gives what it prints.
func once(verb string, input []byte, hidden []string) (string, error) {
	box := confine.Box{Command: "python3 -S runner.py " + verb, Files: map[string][]byte{"runner.py": runner},
		Hidden: hidden, Memory: 256 << 20, Patience: time.Minute, Output: 1 << 20}
	var output strings.Builder
	err := box.Run(bytes.NewReader(input), func(stdout io.Reader) error {
		_, err := io.Copy(&output, stdout)
		return err
	})
	if errors.As(err, new(*confine.Failure)) {
		err = fmt.Errorf("python3 %w\nPython functions need Python 3.10 or later in /usr/bin or /usr/local/bin on every node", err)
	}
	return shortened(strings.TrimSpace(output.String())), err
}
