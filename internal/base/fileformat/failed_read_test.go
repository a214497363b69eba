package fileformat

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestAPassingErrorOfAPlainFileOutlastsThePeekThatMetIt(t *testing.T) {
	text, _, err := Decompress("rows.csv", iotest.TimeoutReader(iotest.OneByteReader(strings.NewReader("k\r1\r"))))
	if err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewReader(text)
	if _, err := lines.Peek(4); !errors.Is(err, iotest.ErrTimeout) {
		t.Fatalf("the peek gave %v", err)
	}
	if _, err := io.ReadAll(lines); !errors.Is(err, iotest.ErrTimeout) {
		t.Errorf("the read after it gave %v", err)
	}
}
