// Thaw is a reducer that finds when refrigerated boxes thawed.
//
// A thaw begins above 8 degrees and ends only below 5, so whether a reading
// counts depends on the state that the readings before it left. That is a loop
// here, and a puzzle in SQL. Lines are "box, time, degrees" with tabs between,
// and arrive sorted by box and then by time.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
)

func main() {
	var box, since string // since is empty while the box is cold
	end := func(at string) {
		if since != "" {
			fmt.Printf("%s\t%s to %s\n", box, since, at)
		}
		since = ""
	}
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		fields := strings.Split(lines.Text(), "\t")
		degrees, err := strconv.ParseFloat(fields[2], 64)
		if err != nil {
			log.Fatal(err)
		}
		if fields[0] != box {
			end("now")
			box = fields[0]
		}
		if degrees > 8 && since == "" {
			since = fields[1]
		} else if degrees < 5 {
			end(fields[1])
		}
	}
	if lines.Err() != nil {
		log.Fatal(lines.Err())
	}
	end("now")
}
