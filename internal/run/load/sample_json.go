package load

import (
	"bufio"
	"bytes"

	"braid/internal/base/textfile"
)

// hasObjectsOnLines reports whether a JSON file begins with a line that is one whole object. Such a file is sampled by its lines, which is quicker.
func hasObjectsOnLines(text *bufio.Reader) bool {
	start, _ := text.Peek(longestLine) // an error comes again at the next read
	line, _, isWhole := bytes.Cut(bytes.TrimSpace(asASCII(start)), []byte("\n"))
	if line = bytes.TrimSpace(line); !bytes.HasPrefix(line, []byte("{")) {
		return false
	}
	n, _ := new(textfile.ObjectScanner).Scan(line)
	return !bytes.HasPrefix(bytes.TrimSpace(line[n:]), []byte("{")) && (!isWhole || bytes.HasSuffix(line, []byte("}")))
}

// asASCII drops a byte order mark and UTF-16's zero bytes, so that ASCII looks the same in every encoding.
func asASCII(text []byte) []byte {
	for _, mark := range []string{"\ufeff", "\xff\xfe", "\xfe\xff"} {
		text = bytes.TrimPrefix(text, []byte(mark))
	}
	return bytes.ReplaceAll(text, []byte{0}, nil)
}

// An objectSampler gives a rowSampler each object of a JSON file as if it were a line. Otherwise all indented files would seem to
// share rows such as "{", and a file of one line would share none with the same file grown longer.
type objectSampler struct {
	*rowSampler
	scanner textfile.ObjectScanner
}

func (s *objectSampler) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if len(s.line) == 0 {
			start := bytes.IndexByte(rest, '{')
			if start < 0 {
				break
			}
			rest = rest[start:]
		}
		n, ended := s.scanner.Scan(rest)
		line := s.line
		for _, c := range rest[:n] {
			if c >= ' ' && len(line) < longestLine {
				line = append(line, c)
			}
		}
		if s.line, rest = line, rest[n:]; ended {
			s.endLine()
		}
	}
	return len(p), nil
}
